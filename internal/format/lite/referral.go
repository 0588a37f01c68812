package lite

import "strings"

// Referral is a relay's word on the relays near it. It is the Text of a NoticeNear.
type Referral struct {
	From string      // the relay's name in the mesh
	Shed bool        // the viewer should move to the first neighbour, to even the load
	Park bool        // the viewer should park a spare connection there, in place of any that it has
	Near []Neighbour // best first
}

// Neighbour is one of those relays. A connection on TCP takes one of its open files, and one on UDP does not.
type Neighbour struct {
	Address                string // HOST:PORT
	Public                 bool   // viewers may go there though they don't list it
	RoomOnTCP, RoomOnUDP   bool   // for a mover
	SpareOnTCP, SpareOnUDP bool
	FewFiles               bool // a viewer that can choose should park on UDP
}

// flagLetters stand for the fields that flags returns.
const flagLetters = "ptuTUf"

func (n *Neighbour) flags() [len(flagLetters)]*bool {
	return [...]*bool{&n.Public, &n.RoomOnTCP, &n.RoomOnUDP, &n.SpareOnTCP, &n.SpareOnUDP, &n.FewFiles}
}

// String encodes the Referral as lines of a word, a space and letters: first the name, and then each address.
func (m Referral) String() string {
	var b strings.Builder
	if b.WriteString(m.From + " "); m.Shed {
		b.WriteByte('s')
	}
	if m.Park {
		b.WriteByte('k')
	}
	for _, n := range m.Near {
		b.WriteString("\n" + n.Address + " ")
		for i, set := range n.flags() {
			if *set {
				b.WriteByte(flagLetters[i])
			}
		}
	}
	return b.String()
}

// ParseReferral undoes String. It ignores letters that it does not know.
func ParseReferral(text string) Referral {
	lines := strings.Split(text, "\n")
	from, letters, _ := strings.Cut(lines[0], " ")
	m := Referral{From: from, Shed: strings.Contains(letters, "s"), Park: strings.Contains(letters, "k")}
	for _, line := range lines[1:] {
		var n Neighbour
		n.Address, letters, _ = strings.Cut(line, " ")
		for i, set := range n.flags() {
			*set = strings.IndexByte(letters, flagLetters[i]) >= 0
		}
		m.Near = append(m.Near, n)
	}
	return m
}
