package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("..", path))
	requireNoError(t, err)
	return string(content)
}

// listAnchors returns the fragment identifier of each heading of a Markdown page.
func listAnchors(page string) (anchors []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, match := range regexp.MustCompile(`(?m)^#+ (.*)$`).FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksOfTheManualResolve(t *testing.T) {
	pages, err := fs.Glob(os.DirFS(".."), "docs/*.md")
	requireNoError(t, err)
	for _, page := range append(pages, "README.md", "CHANGELOG.md", "journal/README.md") {
		for _, link := range regexp.MustCompile(`\]\(([\w./-]*)(?:#([\w-]+))?\)`).FindAllStringSubmatch(readRepositoryFile(t, page), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(filepath.Join("..", target)); err != nil {
				t.Errorf("%s links to %s: %v", page, target, err)
			} else if anchor != "" && !slices.Contains(listAnchors(readRepositoryFile(t, target)), anchor) {
				t.Errorf("%s links to %s, which has no heading %q", page, target, anchor)
			}
		}
	}
}

func TestKnownIssuesNameExistingTests(t *testing.T) {
	var source strings.Builder
	requireNoError(t, fs.WalkDir(os.DirFS(".."), ".", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			source.WriteString(readRepositoryFile(t, path))
		}
		return err
	}))
	for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(readRepositoryFile(t, "docs/known-issues.md"), -1) {
		if !strings.Contains(source.String(), "func "+name+"(") {
			t.Errorf("docs/known-issues.md names %s, which does not exist", name)
		}
	}
}
