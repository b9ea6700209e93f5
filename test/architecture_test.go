package test

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
)

const modulePath = "github.com/lofthouse-pictures/loftlock"

// readPackageRows returns the row of each package in the table of docs/architecture.md.
func readPackageRows(t *testing.T) map[string]int {
	t.Helper()
	document, err := os.ReadFile("../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	rows := map[string]int{}
	for row, cell := range regexp.MustCompile("(?m)^\\| `([^|]*)` \\|").FindAllStringSubmatch(string(document), -1) {
		for name := range strings.SplitSeq(cell[1], "`, `") {
			if !strings.HasPrefix(name, "./") {
				name = "internal/" + name
			}
			rows[path.Join(modulePath, name)] = row
		}
	}
	return rows
}

func TestImportsPointDownThePackageTable(t *testing.T) {
	t.Parallel()
	rows := readPackageRows(t)
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, modulePath+"/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	packageCount := 0
	for line := range strings.Lines(string(output)) {
		packageCount++
		paths := strings.Fields(line)
		row, isListed := rows[paths[0]]
		if !isListed {
			t.Errorf("the table does not list %s", paths[0])
		}
		for _, imported := range paths[1:] {
			if importedRow, isListed := rows[imported]; isListed && importedRow <= row {
				t.Errorf("%s imports %s, which is not below it in the table", paths[0], imported)
			}
		}
	}
	if packageCount != len(rows) {
		t.Errorf("the table lists %d packages, expected %d", len(rows), packageCount)
	}
}
