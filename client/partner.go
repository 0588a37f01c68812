package client

import (
	"time"

	"github.com/hitless/hitless/internal/format/lite"
)

// Partner is how the channel's other sources number their video. It lets a source
// whose own timestamps leave two numberings open take the one that is on the air.
type Partner struct {
	// Seq is a group of the source with the highest numbers, and Timestamp that of its first frame. They outlast
	// that source, and are 0 if there has been none. Only sources that declare a period and have a catalog count.
	Seq       uint64
	Timestamp time.Duration
	// Current says that the source is in the relay's reach, or else that no other is making video anywhere in the mesh.
	// It is false while the relay cannot know, as when it is cut off.
	Current bool
	// Present says that another source is connected just now, though it may have made no group yet.
	Present bool
}

// Partner returns what is known of the channel's other sources. Current and Present are the word of the relay in use.
func (p *Publisher) Partner() Partner {
	p.mu.Lock()
	defer p.mu.Unlock()
	partner := p.partner
	if u := p.serving; u != nil {
		partner.Current, partner.Present = u.partnerWord&lite.PartnerCurrent != 0, u.partnerWord&lite.PartnerPresent != 0
	}
	return partner
}

func (u *uplink) hearOfPartner(n lite.Notice) {
	p := u.p
	p.mu.Lock()
	defer p.mu.Unlock()
	if u.partnerWord = n.Frames; n.Seq > 0 || n.Age > 0 {
		p.partner.Seq, p.partner.Timestamp = uint64(n.Seq), n.Age
	}
}
