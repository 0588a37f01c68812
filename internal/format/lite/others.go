package lite

import (
	"errors"
	"slices"
	"strings"
)

// MaxOthers is how many addresses an Others may list.
const MaxOthers = 16

// anyPublic stands for Others.Public.
const anyPublic = "*"

// Others is a viewer's word on where it could go if its relay failed. It is the value of others= in a session's URL.
type Others struct {
	Listed []string // HOST:PORT in lower case, the next that it would try first
	Public bool     // it also goes to neighbours that are open to every viewer
}

// String encodes the Others as a list with commas.
func (o Others) String() string {
	if o.Public {
		return strings.Join(append([]string{anyPublic}, o.Listed...), ",")
	}
	return strings.Join(o.Listed, ",")
}

// ParseOthers decodes an Others.
func ParseOthers(text string) (o Others, err error) {
	const longestAddress = 253 + len(":65535")
	if text == "" {
		return o, nil
	}
	for address := range strings.SplitSeq(text, ",") {
		switch address = strings.ToLower(address); {
		case address == anyPublic:
			o.Public = true
		case address == "" || len(address) > longestAddress || len(o.Listed) == MaxOthers:
			return Others{}, errors.New("others= must be * or HOST:PORT, or up to 16 of those with commas between")
		case !slices.Contains(o.Listed, address):
			o.Listed = append(o.Listed, strings.Clone(address))
		}
	}
	return o, nil
}

// Standing is a viewer's later word on its Others. It is the priority in each of its questions for the clock.
type Standing uint8

// The standings. A session begins as Unready.
const (
	Unready  Standing = iota // a move would need a handshake
	Ready                    // it holds a spare connection to another relay
	Stranded                 // it has found every other relay of its list dead
	Spanning                 // it is a publisher, and has found relays on two sides of a cut
)
