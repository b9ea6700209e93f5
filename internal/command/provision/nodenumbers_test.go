package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func TestConcurrentAddsGetDistinctNumbers(t *testing.T) {
	const addedCount = 16
	directory := filepath.Join(t.TempDir(), "cluster")
	_, err := Create(directory, []string{"first"}, Options{Template: newTemplate()})
	checkError(t, err)
	numbers := make([]uint32, addedCount)
	var adds sync.WaitGroup
	for index := range addedCount {
		adds.Go(func() {
			if nodes, err := Add(directory, []string{fmt.Sprint("cloud", index)}); err != nil {
				t.Error(err)
			} else {
				numbers[index] = nodes[0].Config.Node
			}
		})
	}
	adds.Wait()
	slices.Sort(numbers)
	for index, number := range numbers {
		if number != uint32(index+2) {
			t.Fatalf("node numbers = %v, expected 2 to %d", numbers, addedCount+1)
		}
	}
}

func TestRecordLastNumberKeepsTheOtherText(t *testing.T) {
	path := filepath.Join(t.TempDir(), TemplateFileName)
	for template, expected := range map[string]string{
		"\ufeffnode = 3\r\nname = 'a'\r\n":      "\ufeffnode = 12\r\nname = 'a'\r\n",
		"\ufeff[socket]\n":                      "\ufeffnode = 12\n[socket]\n",
		"# node = 1\n\"Node\" = +3  # last":     "# node = 1\nnode = 12  # last",
		"name = '''\nnode = 1\n'''\nnode = 3\n": "name = '''\nnode = 1\n'''\nnode = 12\n",
		"seeds = [\n[]]\nnode = 3\n":            "seeds = [\n[]]\nnode = 12\n",
		"[parameters]\nnode = 3\n":              "node = 12\n[parameters]\nnode = 3\n",
	} {
		checkError(t, os.WriteFile(path, []byte(template), 0o600))
		checkError(t, recordLastNumber(path, 12))
		if actual, _ := os.ReadFile(path); string(actual) != expected {
			t.Errorf("template %q became %q, expected %q", template, actual, expected)
		}
	}
}
