package config

import (
	"os"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/hitless/hitless/internal/format/textfile"
)

// sectionStart matches where a key at the top of a file begins.
var sectionStart = regexp.MustCompile(`(?m)^[a-z{]`)

// Salvage returns RevokedEverywhere for a file that does not load. It reads each section alone, so that no mistake in another matters.
func Salvage(path string) (tokens, relays []string) {
	data, _ := os.ReadFile(path) // loading it has reported any error
	p := &parser{mesh: &Mesh{text: textfile.Decode(data)}}
	text := p.mesh.text
	starts := append(sectionStart.FindAllIndex(text, -1), []int{len(text)})
	for i, next := range starts[1:] {
		var section struct{ Defaults yaml.Node }
		_ = yaml.Unmarshal(text[starts[i][0]:next[0]], &section)
		for pair := range slices.Chunk(section.Defaults.Content, 2) { // one at a time, since the mistake may be a key that is given twice
			p.mesh.defaults = nil
			p.setting(field{Node: pair[len(pair)-1], name: pair[0].Value}, &p.mesh.defaults)
			someTokens, someRelays := p.mesh.RevokedEverywhere()
			tokens, relays = append(tokens, someTokens...), append(relays, someRelays...)
		}
	}
	return p.mesh.WithoutStump(tokens), p.mesh.WithoutStump(relays)
}
