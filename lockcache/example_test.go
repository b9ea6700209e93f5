package lockcache_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// This example keeps the contents of files in memory for as long as their locks
// are cached. It needs a running daemon, so it is compiled and not run.
func Example() {
	ctx := context.Background()
	client, err := loftlock.Dial(ctx, "")
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	var contents sync.Map
	cache := lockcache.New(client, lockcache.Config{
		OnRevoke: func(entry *lockcache.Entry, _ lockcache.Reason) { contents.Delete(entry.Resource().Name) },
	})
	readFile := func(path string) (any, error) {
		pin, err := cache.Pin(ctx, loftlock.Resource{Name: path}, loftlock.PR)
		if err != nil {
			return nil, err
		}
		defer pin.Unpin()
		if content, isCached := contents.Load(path); isCached {
			return content, nil
		}
		content, err := os.ReadFile(path)
		if err == nil {
			contents.Store(path, content)
		}
		return content, err
	}
	for range 2 { // The second read sends no message.
		fmt.Println(readFile("/shows/harbor/config.ocio"))
	}
}
