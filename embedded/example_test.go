package embedded_test

import (
	"context"
	"fmt"
	"log"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/embedded"
)

// A file system daemon that is a node of the cluster.
func Example() {
	node, err := embedded.Start(embedded.Options{ConfigPath: "/etc/loftlock/loftlock.toml"})
	if err != nil {
		log.Fatal(err)
	}
	if err := writeFrame(context.Background(), node, "/shots/010/beauty.1001.exr"); err != nil {
		log.Print(err)
	}
	if err := node.Shutdown(); err != nil {
		log.Fatal(err)
	}
}

func writeFrame(ctx context.Context, node *embedded.Node, path string) error {
	client, err := node.Connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	lock, err := client.Lock(ctx, loftlock.File{Path: path}.Resource(loftlock.Write), loftlock.EX)
	if err != nil {
		return err
	}
	fmt.Println("writing with sequence number", lock.Sequence())
	return lock.Unlock(ctx)
}
