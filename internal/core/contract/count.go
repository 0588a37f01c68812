package contract

import "github.com/hitless/hitless/internal/format/media"

// Counts is an Origin that also knows how the mesh's sources number their groups.
type Counts interface {
	// Furthest returns the group that a channel's highest count has reached, if another of its sources is far behind that.
	Furthest(channel string) (media.Seq, bool)
}

// Marks is an Origin that also knows which pictures the numbers of the mesh's sources stand for.
type Marks interface {
	// Numbering says how a channel's sources other than a local one number their video.
	Numbering(channel, source string) Numbering
}

// Numbering is what a source needs to number its video as the others do.
type Numbering struct {
	Highest  media.Mark // of those in reach
	Unmarked bool       // one of them may be making video, and has no mark
	Starting bool       // the source itself has yet to make any
	// Timeline is that of the other source which is furthest on, or else the last that the channel had.
	Timeline media.Timeline
}

// Partners is an Origin that also knows which other sources are in the relay's reach.
type Partners interface {
	// Preceded reports whether a local source's channel has another, which was there before it.
	Preceded(channel, source string) bool
	// Partnered reports whether a source's channel has another.
	Partnered(channel, source string) bool
}

// Pairer is a Puller that may remember a partner from before the relays started.
type Pairer interface {
	HadPartner() bool
}

// Identified is a Puller that may know which process its source is.
type Identified interface {
	// Process is random, and the same for all of one process's connections. It is 0 if those can't be told from others'.
	// Only a source that has stated it numbers its state upwards: a stock one may count afresh for each subscription.
	Process() (id uint64, stated bool)
}

// Namesakes is an Origin that knows of senders which share a name at two relays.
type Namesakes interface {
	// Namesake returns the relay at which another process has a local source's name, or "".
	Namesake(channel, source string) (relay string)
}

// Delimiter is a Concluder that is told, just before each Over, the last group of the programme that has finished.
type Delimiter interface {
	// Reached is given false if that is not known.
	Reached(last media.Seq, known bool)
}

// Recounter is a Puller that may know, as it leaves, that its source's times have gone back.
type Recounter interface {
	// CountOver reports whether the source has said that its numbers will not go on from where they are.
	CountOver() bool
}

// Audience is an Origin that also knows whether a source is wanted.
type Audience interface {
	// Watched reports whether a local source's channel has a viewer in the relay's reach.
	Watched(channel, source string) bool
}

// Entrances is an Origin that also knows where the line-up lets sources enter.
type Entrances interface {
	// SeesAllOf reports whether a source is listed, and every relay at which it may enter is in reach. It takes no lock.
	SeesAllOf(channel, source string) bool
}
