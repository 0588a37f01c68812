package move

// Time is a moment on a monotonic clock, or a length of time, in milliseconds.
// Whole numbers keep the two languages' arithmetic the same.
type Time int64

// Never is later than any moment, and longAgo earlier.
const (
	Never   Time = 1 << 50
	longAgo      = -Never
)

// Config describes a viewer.
type Config struct {
	Relays  []string `json:"relays"`            // in order of preference
	InOrder bool     `json:"inOrder,omitempty"` // the application chose that order
	Spare   string   `json:"spare,omitempty"`   // SpareAlways, SpareNever, or "" for when the relay advises one
	Seed    uint32   `json:"seed"`              // of all jitter
}

// The values of Config.Spare.
const (
	SpareAlways = "always"
	SpareNever  = "never"
)

// EventKind says what happened.
type EventKind string

// The kinds of Event, and the fields that each sets.
const (
	// Tick applies the rules. It must follow each batch of other events, and come at Policy.Wake.
	Tick EventKind = "tick"
	// Connect opens a first connection before anything is watched.
	Connect EventKind = "connect"
	// Watch begins a subscription: Sub, Channel, Budget, Seq (the first group wanted), Early, Sparse.
	Watch EventKind = "watch"
	// Unwatch ends one: Sub.
	Unwatch EventKind = "unwatch"
	// Dropped says that the last group that was delivered went stale before the application took it: Sub.
	Dropped EventKind = "dropped"
	// Quit ends every subscription and connection.
	Quit EventKind = "quit"

	// Up says that a handshake is done, and the relay has been asked for its clock: Conn.
	Up EventKind = "up"
	// Down says that a dial or a connection failed: Conn, Cause, Retry, Near (other relays that refuse newcomers).
	Down EventKind = "down"
	// Heard is any notice, and precedes the event for its kind: Conn.
	Heard EventKind = "heard"
	// Clock is the answer to the last question: Conn, Viewers, Loose, Whole.
	Clock EventKind = "clock"
	// Crowd says that the relay's audience has grown since then: Conn, Viewers.
	Crowd EventKind = "crowd"
	// Draining says that the relay is shutting down: Conn.
	Draining EventKind = "draining"
	// Referral is the relay's word on its neighbours: Conn, Name, Near, Shed, Park.
	Referral EventKind = "referral"
	// Alarm says, on a spare, that its relay has stopped hearing the viewer's own: Conn. With Shed, that one is only too slow.
	Alarm EventKind = "alarm"

	// The rest are about one request, and set Sub and Conn. Those that are notices set Promise and Period too.

	// Alive is a sign of life: Seq (the relay's newest whole group), At (when it was written), Age (how long it had had Seq), Full,
	// Held (it has yet to hear from a source that runs).
	Alive EventKind = "alive"
	// Opened dates a group whose end is still to come: Seq, Held (the relay has it whole, and keeps the end for its slot).
	Opened EventKind = "opened"
	// Vouched says that the relay has all of a group and is sending it: Seq, Spare (the advice to keep one), Full.
	Vouched EventKind = "vouched"
	// CutOff says that another relay may do better: Site. Stay takes that back.
	CutOff EventKind = "cut-off"
	Stay   EventKind = "stay"
	// Behind says that a link sheds the track's groups on their way to the relay. It promises nothing.
	Behind EventKind = "behind"
	// Bytes reports the groups under way: Bytes (so far), At (when the last came), Age (the longest pause in one).
	Bytes EventKind = "bytes"
	// Reset says that the relay gave up a group that it had begun.
	Reset EventKind = "reset"
	// Changed says when the state that follows reached the mesh: Age before At.
	Changed EventKind = "changed"
	// Group is a whole group: Seq, At (its birth), State or Event, Same (as the last state, or as some event),
	// Rival (a state from another source than the last), Outdated (a lower revision than one that was delivered), Slate.
	Group EventKind = "group"
	// Closing says that the relay is ending the request, and promises no more.
	Closing EventKind = "closing"
	// Over says that it has: Cause, Retry.
	Over EventKind = "over"
)

// Event is something that a viewer has seen. The application numbers subscriptions
// and the Policy numbers connections, both from 1.
type Event struct {
	Kind     EventKind   `json:"kind"`
	Sub      int         `json:"sub,omitempty"`
	Conn     int         `json:"conn,omitempty"`
	Channel  string      `json:"channel,omitempty"`
	Budget   Time        `json:"budget,omitempty"`
	Seq      uint64      `json:"seq,omitempty"`
	At       Time        `json:"at,omitempty"`
	Age      Time        `json:"age,omitempty"`
	Promise  Time        `json:"promise,omitempty"` // the relay speaks of the track again by then; 0 promises nothing
	Period   Time        `json:"period,omitempty"`  // of the track's groups; 0 if the relay does not say
	Bytes    int         `json:"bytes,omitempty"`
	Viewers  int         `json:"viewers,omitempty"` // the relay's
	Cause    Cause       `json:"cause,omitempty"`
	Retry    Time        `json:"retry,omitempty"` // the wait that a refusal asked for
	Name     string      `json:"name,omitempty"`  // the relay's, in the mesh
	Near     []Neighbour `json:"near,omitempty"`  // best first
	Shed     bool        `json:"shed,omitempty"`  // the viewer should move to the first, to even the load
	Park     bool        `json:"park,omitempty"`  // or park a spare there
	Held     bool        `json:"held,omitempty"`
	Early    bool        `json:"early,omitempty"`
	Sparse   bool        `json:"sparse,omitempty"` // long silences are normal
	Loose    bool        `json:"loose,omitempty"`  // the relay's clock is still known only roughly
	Whole    bool        `json:"whole,omitempty"`  // the relay reaches the whole mesh
	Spare    bool        `json:"spare,omitempty"`
	Full     bool        `json:"full,omitempty"` // the relay's neighbours have no room for the viewer
	Site     bool        `json:"site,omitempty"` // they are cut off too
	State    bool        `json:"state,omitempty"`
	Event    bool        `json:"event,omitempty"`
	Outdated bool        `json:"outdated,omitempty"`
	Rival    bool        `json:"rival,omitempty"`
	Slate    bool        `json:"slate,omitempty"`
	Same     bool        `json:"same,omitempty"`
}

// Neighbour is a relay that is near the one that names it.
type Neighbour struct {
	Relay  string `json:"relay"`
	Public bool   `json:"public,omitempty"` // viewers may go there though they don't list it
	Room   bool   `json:"room,omitempty"`   // for a mover
	Spare  bool   `json:"spare,omitempty"`  // and for a spare
	// Borrow says that it is short of open files, and that a spare should be on QUIC in place of the viewer's own transport.
	Borrow bool `json:"borrow,omitempty"`
}

// Cause is why something ended, or is in doubt.
type Cause string

// Why a connection or a request failed.
const (
	Lost     Cause = "lost"     // for no reason given
	Gone     Cause = "gone"     // nothing listens there, or it is shutting down
	Full     Cause = "full"     // the relay has no room
	Limit    Cause = "limit"    // the request is past one of its limits
	Rejected Cause = "rejected" // it does not take the token, or the viewer its certificate
	Silent   Cause = "silent"
	Unused   Cause = "unused"
)

// Why a relay has no groups. These are also the signals to the application.
const (
	Unavailable Cause = "unavailable"
	Ended       Cause = "ended"
	Renumbered  Cause = "renumbered"
	TooLong     Cause = "too-long"
)

// Why a viewer looks further, besides Silent and Unavailable.
const (
	Leaving Cause = "draining"
	NoPath  Cause = "cut-off"
	Overdue Cause = "overdue"
)

// Purpose is why a viewer dials.
type Purpose string

// The purposes.
const (
	ToJoin  Purpose = "join"
	ToMove  Purpose = "move"
	ToSpare Purpose = "spare"
	// ToRejoin is ToJoin for a viewer that has a state track's group, and must not be given an older one.
	ToRejoin Purpose = "rejoin"
)

// ActionKind says what to do.
type ActionKind string

// The kinds of Action, and the fields that each sets.
const (
	// Dial opens a connection: Conn, Relay, Purpose, Hurry (a lost first packet is worth sending again early),
	// Repeat (how often to send it afresh after that), and for a spare Name (of the relay that it stands by for) and Borrow.
	Dial ActionKind = "dial"
	// Close ends one, after its requests: Conn, Cause, News (it is worth a line in a log), Optional (no group depended on it).
	Close ActionKind = "close"
	// Ask asks the relay for its clock: Conn, Parked (and tells it that a successor stands ready),
	// Name (with Parked, of a successor that another relay chose; for a spare, of the relay that it stands by for from now on).
	Ask ActionKind = "ask"
	// Subscribe makes a request: Sub, Conn, Seq (the first group, or 0 for the newest).
	Subscribe ActionKind = "subscribe"
	// Unsubscribe gives it up: Sub, Conn.
	Unsubscribe ActionKind = "unsubscribe"
	// Deliver hands the event's group to the application: Sub, Seq (the number to give it).
	Deliver ActionKind = "deliver"
	// Signal tells it why there are none: Sub, Cause. Renumbered and Rejected end the subscription.
	Signal ActionKind = "signal"
	// Doubt and Settle report that a search began and ended: Sub, Conn, and for Doubt Cause.
	Doubt  ActionKind = "doubt"
	Settle ActionKind = "settle"
)

// Action is something for a viewer to do.
type Action struct {
	Kind     ActionKind `json:"kind"`
	Sub      int        `json:"sub,omitempty"`
	Conn     int        `json:"conn,omitempty"`
	Relay    string     `json:"relay,omitempty"`
	Purpose  Purpose    `json:"purpose,omitempty"`
	Name     string     `json:"name,omitempty"`
	Seq      uint64     `json:"seq,omitempty"`
	Cause    Cause      `json:"cause,omitempty"`
	Repeat   Time       `json:"repeat,omitempty"`
	Hurry    bool       `json:"hurry,omitempty"`
	Borrow   bool       `json:"borrow,omitempty"`
	Parked   bool       `json:"parked,omitempty"`
	News     bool       `json:"news,omitempty"`
	Optional bool       `json:"optional,omitempty"`
}
