// Package yamlfile names the invisible causes for which a YAML file is rejected.
package yamlfile

import (
	"regexp"
	"strings"
	"unicode/utf8"
)

var slips = []struct {
	pattern *regexp.Regexp
	advice  string
}{
	{regexp.MustCompile("^```"), "this is a Markdown fence; remove it"},
	{regexp.MustCompile(`^ *\t\s*[^\s#]`), "this line is indented with a tab; use spaces"},
	{regexp.MustCompile(`^(?:[ -]*|[^#:]*:)\x{a0}`), "this line has a no-break space, as web pages do; type a plain one"},
}

// Slip returns the first line of a rejected file that an editor or a paste has
// spoilt, and what to do about it. The line is 0 if there is none.
func Slip(text []byte) (line int, advice string) {
	if start := string(text[:min(2, len(text))]); start == "\xff\xfe" || start == "\xfe\xff" {
		return 0, "" // UTF-16, which the YAML library reads
	}
	for i, s := range strings.Split(string(text), "\n") {
		if !utf8.ValidString(s) {
			return i + 1, "this line is not UTF-8; save the file in that encoding"
		}
		for _, slip := range slips {
			if slip.pattern.MatchString(s) {
				return i + 1, slip.advice
			}
		}
	}
	return 0, ""
}
