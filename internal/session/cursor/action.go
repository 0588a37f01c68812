package cursor

import (
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

// Kind is what an Action does. Most concern the Turn's Parcel.
type Kind uint8

// The kinds. Write and Pad take time, and come last: their outcome goes to Turn.Wrote.
const (
	// Write sends Frames, and opens the group if it is not under way.
	Write Kind = iota
	// Pad sends Size bytes that the application never sees, and waits until the viewer has them.
	Pad
	// Announce tells the viewer that the group has begun, or is whole, and that it will end At.
	Announce
	// Vouch tells it that the group is whole and about to end.
	Vouch
	// Hold ends the group, whose frames have all been sent, At a later time.
	Hold
	// Release ends the group that is held, if there is one.
	Release
	// Pass follows a group that was finished, or is held until At.
	Pass
	// Expire follows an end that must not arrive after At, and that a reset cannot take back.
	Expire
	// Chase sends pings behind an end that has no time to be lost, and more until At if none is answered.
	Chase
	// Cut resets the group under way, whose source has failed.
	Cut
	// GiveUp follows a group that would be late, and resets it if it is under way.
	GiveUp
	// Mark follows that, and notes how much has been written, for Host.Cleared.
	Mark
	// Unread follows a GiveUp, unless the subscription ends.
	Unread
	// Restart has TCP search for the line's rate afresh, if it sends under Size bytes a second.
	Restart
	// Finish ends the subscription cleanly.
	Finish
	// Fail ends it with Code and Text. Lack does so for a track that is unavailable, and has been
	// wanted since At. FailAlone does for one that is so only to this viewer.
	Fail
	Lack
	FailAlone
)

// Then is what a Write does after its last frame.
type Then uint8

// A write returns when the kernel has the bytes, and buffers on the way can hold seconds of them.
// A confirmed one waits until the viewer has read them, which is what keeps a slow reader within its budget.
const (
	LeaveOpen Then = iota
	Confirm
	End
	// ConfirmAndEnd keeps other tracks from getting in front of the end.
	ConfirmAndEnd
	// ConfirmAndEndBehind does not. It is for groups so short that the others would have little of the line left.
	ConfirmAndEndBehind
)

func (t Then) confirms() bool { return t != LeaveOpen && t != End }

// Action is one thing to do.
type Action struct {
	Kind Kind
	Then Then
	// InParts has each part of a Write wait until the viewer has read all but the one before,
	// so that little is left on the line for a signal to wait behind.
	InParts bool
	At      time.Time // for Write and Pad, the deadline
	Frames  []media.Frame
	Size    int
	Code    lite.Code
	Text    string
}

// Outcome is what became of a Write or a Pad.
type Outcome uint8

// The outcomes.
const (
	Done Outcome = iota
	TimedOut
	Failed
)

// Host answers the questions that are too dear to ask at every turn.
type Host interface {
	// Starved reports whether the machine keeps withholding the CPU.
	Starved() bool
	// PausedSince reports whether the process has been stopped. What was timed across that says nothing of a line.
	PausedSince(t time.Time) bool
	// StormedSince is room.Room.Stormed.
	StormedSince(t time.Time) bool
	// OverflowedSince is room.Room.Overflowed.
	OverflowedSince(t time.Time) bool
	// ResumeTime is room.Room.ResumeTime.
	ResumeTime() time.Duration
	// Cleared reports whether the viewer has read all that was written before the last Mark.
	Cleared() bool
	// MinRTT is the connection's least round trip, or 0.
	MinRTT() time.Duration
}
