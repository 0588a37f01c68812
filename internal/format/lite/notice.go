package lite

import (
	"strconv"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A session turns notices on by subscribing to this reserved track. It gets one
// group that never ends, with a notice in each frame.
const (
	NoticePath  = ".hitless"
	NoticeTrack = "notices"
)

// NoticeKind tells notices apart. A receiver ignores kinds that it does not know.
type NoticeKind uint8

// The kinds of notice, and the fields that each sets besides Now.
const (
	// NoticeClock is the first notice, and the answer to each update of the notice
	// subscription; Seq is that update's start group, and Frames the number of viewers.
	// To a publisher, Text names the relay's side of any partition, and Age says how long that has been so.
	NoticeClock NoticeKind = iota
	// NoticeGroup vouches for a whole group: Seq, Age, Frames, Text (the source's name), Next, Code, Only, Doubt.
	NoticeGroup
	// NoticeOpen precedes the frames of an unfinished group in stream delivery: Seq, Age, Next.
	// To a viewer who has stated its buffer, Text is its source, or from an older relay the latest whole group's.
	// With Frames, it says that a group which was sent ahead is whole, and that its end is held. Text is then its source, and Only may be set.
	NoticeOpen
	// NoticeAlive says that the relay lives although no group has come: Next, and of its
	// newest whole group Seq, and as Age how long it has had it. Text may be NoSource.
	NoticeAlive
	// NoticeMove asks the viewer to try another relay while this one goes on
	// serving it: Code. With no Path it is about the whole session. Frames is 1 if the relay's whole site is cut off.
	NoticeMove
	// NoticeSignal explains why a subscription is being ended: Code, Text.
	NoticeSignal
	// NoticeStay takes back a NoticeMove about one track: Next.
	NoticeStay
	// NoticeNear follows a NoticeClock to a viewer that asked for it: Text (a Referral).
	NoticeNear
	// NoticeSilent tells a spare that nobody hears the relay that it stands by for: Text (its name).
	// With CodeOverloaded there is no room here, and Next says when to ask.
	// With CodeDraining that relay is heard, but is too slow for its viewers, and this one should move here.
	NoticeSilent
	// NoticeCount tells a publisher that its channel's sources number their groups far apart: Seq, of the highest count.
	NoticeCount
	// NoticeHeard tells a publisher whose probes have stopped coming that its media still does.
	// With CodeCutOff or CodeWhole it tells of a cut or its end, ahead of the next answer: Text (the side).
	NoticeHeard
	// NoticePreceded tells a publisher whether the relay reaches a source of its channel that was there before it: Frames, 1 or 0.
	NoticePreceded
	// NoticeWatched tells a publisher whether its channel has a viewer in the relay's reach: Frames, 1 or 0.
	NoticeWatched
	// NoticePaired tells a publisher that its channel has another source, which it says in its URL from then on: Frames, 1.
	NoticePaired
	// NoticePartner tells a publisher how its channel's other sources number their video: Seq and as Age its timestamp, or
	// neither. Frames has PartnerCurrent and PartnerPresent.
	NoticePartner
	// NoticeDeparted answers a publisher that has announced its end: Frames, 0 at once, and 1 when the mesh has been told.
	NoticeDeparted
	// NoticeBehind says that a link sheds groups: Text (the link). To a viewer it is about one track, which another relay may
	// have whole. To a publisher it has no Path, and says that some viewers lose its groups on the way from this relay.
	// A publisher's has Frames 1 if all its viewers are behind the relay's own slow links.
	NoticeBehind
	// NoticeTimeline tells a publisher where its channel's timestamps stand; see TimelineNotice.
	NoticeTimeline
	// NoticeTake gives a publisher its channel's take, which it puts in its URL from then on: Text, which a relay has signed.
	NoticeTake
	// NoticeBridge tells a viewer who has stated its buffer which tracks it may have from the standby: Text, a name a line.
	NoticeBridge
	// NoticeChanged precedes a state track's NoticeGroup: Seq, and as Age how long ago that state reached its ingress. See ChangedNotice.
	NoticeChanged
	// NoticeCrowd says that the audience has grown much since the last NoticeClock: Frames.
	NoticeCrowd
)

// NoSource is the Text of a NoticeAlive from a relay that has yet to hear from a source that runs, or has given up.
const NoSource = "no source"

// The flags of NoticePartner.
const (
	PartnerCurrent = 1 << iota // no source can be making groups that the relay knows nothing of
	PartnerPresent             // the channel has another source, which may have made none yet
)

// Notice is what a relay tells our libraries beyond moq-lite.
type Notice struct {
	Kind   NoticeKind
	Now    time.Duration // the relay's monotonic clock when it wrote this
	Path   string        // of the subscription, as the viewer gave it
	Track  string
	Next   time.Duration // the relay speaks of this track again by Now+Next; 0 promises nothing
	Seq    media.Seq
	Age    time.Duration // the group's age at Now
	Frames uint64
	Code   Code
	Text   string
	Period time.Duration // of the track's groups; 0 if it is unknown
	// Only says that no other copy of this whole group was begun on the subscription. A stream that has brought
	// so many Frames therefore holds all of it, though its end may never come.
	Only bool
	// Doubt is the part of a whole group's Age that allows for an earlier source which the relay has not seen.
	Doubt time.Duration
}

// ChangedNotice returns a NoticeChanged. Text has the revision's process in hex, and Frames its number.
func ChangedNotice(seq media.Seq, age time.Duration, r media.Revision) *Notice {
	n := &Notice{Kind: NoticeChanged, Seq: seq, Age: age}
	if r.Process != 0 {
		n.Text, n.Frames = strconv.FormatUint(r.Process, 16), uint64(r.Seq)
	}
	return n
}

// Revision returns that of a NoticeChanged, which is zero if it has none.
func (m *Notice) Revision() media.Revision {
	process, _ := strconv.ParseUint(m.Text, 16, 64)
	return media.Revision{Process: process, Seq: media.Seq(m.Frames)}
}

// AppendFrame appends the notice as a frame of the notice track.
func (m *Notice) AppendFrame(b []byte, v Version) []byte {
	if v >= V05 {
		b = append(b, 0) // no difference in timestamp
	}
	start := len(b)
	b = appendDuration(append(b, byte(m.Kind)), m.Now, time.Microsecond)
	b = appendString(appendString(b, m.Path), m.Track)
	b = appendDuration(b, m.Next, time.Microsecond)
	b = appendDuration(appendUint(b, uint64(m.Seq)), m.Age, time.Microsecond)
	b = appendUint(appendUint(b, m.Frames), uint64(m.Code))
	if b = appendDuration(appendString(b, m.Text), m.Period, time.Microsecond); m.Only {
		b = append(b, 1)
	} else if m.Doubt > 0 {
		b = append(b, 0)
	}
	if m.Doubt > 0 {
		b = appendDuration(b, m.Doubt, time.Microsecond)
	}
	return sized(b, start)
}

// ParseNotice decodes the payload of a frame of the notice track. Bytes after
// the known fields are for later versions, and are ignored.
func ParseNotice(payload []byte) (Notice, error) {
	f := fields{b: payload}
	m := Notice{
		Kind: NoticeKind(f.byte()), Now: f.duration(time.Microsecond),
		Path: f.string(), Track: f.string(), Next: f.duration(time.Microsecond),
		Seq: media.Seq(f.uint()), Age: f.duration(time.Microsecond),
		Frames: f.uint(), Code: f.code(), Text: f.string(), Period: f.duration(time.Microsecond),
	}
	if m.Only = len(f.b) > 0 && f.byte() == 1; len(f.b) > 0 {
		m.Doubt = f.duration(time.Microsecond)
	}
	return m, f.err
}
