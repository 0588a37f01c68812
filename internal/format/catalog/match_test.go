package catalog_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/format/catalog"
)

func TestWhichOfASourcesTracksSuppliesEachName(t *testing.T) {
	sounds := func(text string) catalog.Sounds {
		all := catalog.Sounds{}
		for field := range strings.FieldsSeq(text) {
			name, code, _ := strings.Cut(field, "=")
			all[name] = catalog.ParseLabel(code)
		}
		return all
	}
	for _, c := range []struct{ channel, source, want string }{
		{"a=eng b=deu", "a=ger b=en", "a:b b:a"},
		{"a=eng", "a= b=eng", "a:b"},
		{"a=eng", "a=", "a:a"},
		{"a=eng", "a=deu b=", ""},
		{"a=eng", "a=eng.description", ""},
		{"a=eng b=eng", "a=deu b=eng c=eng", "a:b b:c"},
		{"a=eng b=eng", "a=deu b=eng", "a:b"},
		{"high=eng low=eng", "low=eng", "low:low"},
		{"low=eng", "high=eng low=eng", "low:low"},
		{"a= b=deu", "a=deu c=", "a:c b:a"},
		{"a= b=deu", "a=deu", "b:a"},
		{"a=eng b=", "a= b=", "a:a b:b"},
		{"crowd=", "music=", ""},
	} {
		if got := fmt.Sprint(sounds(c.channel).Match(sounds(c.source))); got != "map["+c.want+"]" {
			t.Errorf("%q from %q: got %s, want %s", c.channel, c.source, got, c.want)
		}
	}
}
