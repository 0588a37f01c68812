package media_test

import (
	"testing"

	"github.com/hitless/hitless/internal/format/media"
)

func TestPrefixesMatchWholeSegments(t *testing.T) {
	for _, c := range []struct {
		path, prefix, suffix string
		ok                   bool
	}{{"a/b", "", "a/b", true}, {"a/b", "a", "b", true}, {"a", "a", "", true}, {"ab", "a", "", false}, {"a", "a/b", "", false}} {
		if suffix, ok := media.CutPath(c.path, c.prefix); ok != c.ok || ok && suffix != c.suffix {
			t.Errorf("%+v: got %q, %v", c, suffix, ok)
		}
	}
}
