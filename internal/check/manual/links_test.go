package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../../..")

	codeBlock   = regexp.MustCompile("(?ms)^```.*?^```")
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	localLink   = regexp.MustCompile(`\]\(([\w./-]*)(?:#([\w-]+))?\)`)
	pageInCode  = regexp.MustCompile(`\b((?:docs|journal)/[\w/-]+\.md)(?:#([\w-]+))?`)
)

func hasAnchor(page []byte, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllSubmatch(codeBlock.ReplaceAll(page, nil), -1), func(m [][]byte) bool {
		return strings.ReplaceAll(strings.ToLower(punctuation.ReplaceAllString(string(m[1]), "")), " ", "-") == anchor
	})
}

func exists(target, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(repository, target)
		return err == nil
	}
	page, err := fs.ReadFile(repository, target)
	return err == nil && hasAnchor(page, anchor)
}

func TestLinksInPagesAndCommentsLeadSomewhere(t *testing.T) {
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (entry.Name()[0] == '.' || slices.Contains([]string{"node_modules", "dist", "out"}, entry.Name())):
			return fs.SkipDir
		case entry.IsDir() || !slices.Contains([]string{".md", ".go", ".ts", ".yaml"}, path.Ext(name)):
			return nil
		}
		text, err := fs.ReadFile(repository, name)
		dir, links := ".", pageInCode.FindAllStringSubmatch(string(text), -1)
		if path.Ext(name) == ".md" {
			dir, links = path.Dir(name), localLink.FindAllStringSubmatch(codeBlock.ReplaceAllString(string(text), ""), -1)
		}
		for _, link := range links {
			target := name
			if link[1] != "" {
				target = path.Join(dir, link[1])
			}
			if !exists(target, link[2]) {
				t.Errorf("%s: %s leads nowhere", name, link[0])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
