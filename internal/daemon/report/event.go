package report

import "time"

// Event is one entry of /events.
type Event struct {
	At      time.Time `json:"at"`
	Channel string    `json:"channel,omitempty"` // empty for RelayChanged
	Kind    EventKind `json:"kind"`
	Text    string    `json:"text"` // in sentences
}

// EventKind says what an Event reports.
type EventKind string

// The kinds of event. The last four are as this relay saw them, and the rest are the same at every relay.
const (
	SourceCame    EventKind = "source_connected"
	SourceWent    EventKind = "source_gone"
	SourceStalled EventKind = "source_stalled"
	SourceResumed EventKind = "source_resumed"
	SourceBlank   EventKind = "source_blank"
	SourceShows   EventKind = "source_not_blank"
	WentOffAir    EventKind = "off_air"
	CameOnAir     EventKind = "on_air"
	Took          EventKind = "take"
	TrackStopped  EventKind = "track_stopped"
	TrackResumed  EventKind = "track_resumed"
	Switched      EventKind = "switch"
	RelayChanged  EventKind = "relay"
)
