// Package lite encodes and decodes moq-lite, versions 04 and 05, and the notices
// with which a hitless relay extends it. It does no I/O beyond reading from the
// stream that it is given. See docs/moq-lite.md.
//
// Every message has an Append method, and a method on Reader that reads it. The
// Append of a message that opens a stream writes the stream's type as well; the
// receiver reads that first, with Reader.Type.
//
// # What the libraries add to a session's URL
//
//	near=1          send NoticeNear after clock notices, and NoticeMove in place of GOAWAY
//	park=1          say where to keep a spare connection. CodeOverloaded in a NoticeGroup or
//	                NoticeAlive then means that the neighbours are full, so the viewer should stay.
//	standby=WORD    this is a spare connection for the relay whose Referral began with WORD; see NameHash
//	purpose=move    the viewer has lost its relay, and may use the room that is kept for movers
//	purpose=spare   the session is idle until the viewer's own relay fails
//	purpose=rejoin  the viewer has had only a state track, and must not get an older state
//	waited=MS       it has waited this long elsewhere, so send the events of that time too
//	take=TEXT       a publisher's last NoticeTake
package lite

import (
	"errors"
	"strings"
)

// Version is a draft of moq-lite.
type Version uint8

// The versions spoken.
const (
	V04 Version = 4
	V05 Version = 5
)

// ParseVersion returns the version named by an ALPN or a subprotocol, such as
// "moq-lite-05" or "qmux-01.moq-lite-04".
func ParseVersion(protocol string) (Version, bool) {
	for _, v := range []Version{V05, V04} {
		if strings.HasSuffix(protocol, v.String()) {
			return v, true
		}
	}
	return 0, false
}

// String returns the version's ALPN.
func (v Version) String() string { return "moq-lite-0" + string(rune('0'+v)) }

// Types of bidirectional stream.
const (
	StreamAnnounce  = 1
	StreamSubscribe = 2
	StreamFetch     = 3
	StreamProbe     = 4
	StreamGoaway    = 5
	StreamTrack     = 6
	// StreamRenewal is ours. A relay that doesn't know it resets the stream.
	StreamRenewal = 0x484c
)

// Types of unidirectional stream.
const (
	StreamGroup = 0
	StreamSetup = 1
)

// Limits on what a peer may send.
const (
	MaxMessage = 16 << 10 // bytes in a control message; a setup may hold a token
	MaxHops    = 32
	maxParams  = 64
)

// LegacyTimescale is the timescale of the arrival times that stand in for
// timestamps on lite-04, which has none.
const LegacyTimescale = 1_000_000

// ErrMalformed is wrapped by every error that the peer's bytes cause, as opposed
// to those of the stream that carries them.
var ErrMalformed = errors.New("malformed moq-lite message")

// ErrFrameTooLarge reports a frame of more than media.MaxFrame bytes.
var ErrFrameTooLarge = errors.New("frame too large")
