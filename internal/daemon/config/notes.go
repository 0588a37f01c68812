package config

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"

	"github.com/hitless/hitless/internal/format/media"
)

// AssumedEgress is the line that 'hitless init' writes if it is given no rate.
const AssumedEgress = "egress: 1Gbit/s # assumed; give the real rate, or delete this comment"

var assumedEgress = regexp.MustCompile(`(?m)^ *` + regexp.QuoteMeta(AssumedEgress))

// Notes ask for the facts that only the operator has, and that the file does not state. It may be right without them.
func (m *Mesh) Notes() Problems {
	notes := slices.Clone(m.unstated)
	if !promised.Match(m.text) {
		text := fmt.Sprintf("a relay that starts would obey half of this file; begin it with the line %q, and end it with a line of three dots", promise)
		notes = append(notes, Problem{m.Path, 1, "", text})
	}
	if at := assumedEgress.FindIndex(m.text); at != nil {
		notes = append(notes, Problem{m.Path, 1 + bytes.Count(m.text[:at[0]], []byte("\n")), "defaults.egress", "this is the rate that 'hitless init' assumed, and no relay sends faster"})
	}
	return notes.sorted()
}

// askForEncoders notes the first entry that lists a pair, and does not say what kind it is.
func (p *parser) askForEncoders(items []field) {
	for i, r := range p.mesh.Channels {
		if r.HasPartner() && r.Encoders == media.UnstatedEncoders {
			const text = "say whether this pair's encoders are shared or separate, and likewise for later entries; publishers can't always tell, and a failover then skips or repeats pictures"
			p.mesh.unstated = Problems{{p.mesh.Path, items[i].line, items[i].key, text}}
			return
		}
	}
}
