// Package manual keeps the tables of docs/ that are generated from the code up to date.
package manual

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/spf13/pflag"
)

const updateVariable = "HITLESS_UPDATE_MANUAL"

// Check fails unless a page has the table between the lines "<!-- generated: NAME -->" and "<!-- end -->".
// With HITLESS_UPDATE_MANUAL=1 it writes the table there instead.
func Check(t testing.TB, path, name, table string) {
	t.Helper()
	page, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	begin, end := "<!-- generated: "+name+" -->\n", "\n<!-- end -->\n"
	before, rest, _ := strings.Cut(string(page), begin)
	old, after, found := strings.Cut(rest, end)
	switch {
	case !found:
		t.Fatalf("%s lacks %q or its end", path, begin)
	case old == table:
	case os.Getenv(updateVariable) == "":
		t.Errorf("%s is out of date; run this test with %s=1\n%s", path, updateVariable, cmp.Diff(old, table))
	default:
		if err := os.WriteFile(path, []byte(before+begin+table+end+after), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

// Flags returns a table of flags, with their help.
func Flags(flags *pflag.FlagSet) string {
	var table strings.Builder
	table.WriteString("| Flag | Meaning |\n|---|---|\n")
	flags.VisitAll(func(f *pflag.Flag) {
		meaning := f.Usage
		if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, f.DefValue) {
			meaning += " (default `" + f.DefValue + "`)"
		}
		fmt.Fprintf(&table, "| `--%s` | %s |\n", f.Name, meaning)
	})
	return table.String()
}

var (
	family = regexp.MustCompile(`# HELP (hitless_\w+) (.*)\n# TYPE \w+ (\w+)\n\w+(\{.*\})?`)
	label  = regexp.MustCompile(`[{,](\w+)="`)
)

// Metrics returns a table of hitless's own metrics in a scrape, with the labels of each one's first series.
func Metrics(scrape string) string {
	var table strings.Builder
	table.WriteString("| Metric | Type | Meaning |\n|---|---|---|\n")
	for _, m := range family.FindAllStringSubmatch(scrape, -1) {
		name, help, kind := m[1], m[2], m[3]
		var labels []string
		for _, l := range label.FindAllStringSubmatch(m[4], -1) {
			labels = append(labels, l[1])
		}
		if labels != nil {
			name += "{" + strings.Join(labels, ",") + "}"
		}
		fmt.Fprintf(&table, "| `%s` | %s | %s |\n", name, kind, help)
	}
	return table.String()
}
