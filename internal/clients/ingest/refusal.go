package ingest

import srt "github.com/datarhei/gosrt"

// A reason is a kind of refusal, as the metrics label it.
type reason string

const (
	empty        reason = "empty" // a connection that asked for nothing, which is not logged
	malformed    reason = "malformed"
	unauthorized reason = "unauthorized"
	overloaded   reason = "overloaded"
	nameInUse    reason = "name_in_use"
	unreachable  reason = "no_relay"
)

// srtConflict is SRT's code for a resource that is in use. The library has another number for it.
const srtConflict srt.RejectionReason = 1409

var srtCodes = map[reason]srt.RejectionReason{
	empty: srt.REJX_BAD_REQUEST, malformed: srt.REJX_BAD_REQUEST, unauthorized: srt.REJX_UNAUTHORIZED,
	overloaded: srt.REJX_OVERLOAD, unreachable: srt.REJX_GW, nameInUse: srtConflict,
}

// A refusal says why a sender is not let in.
type refusal struct {
	reason reason
	code   srt.RejectionReason
	err    error
}

// refuse returns nil if err is.
func refuse(why reason, err error) *refusal {
	if err == nil {
		return nil
	}
	return &refusal{why, srtCodes[why], err}
}

// forSender is what a stranger may be told. The relays' own words name them.
func (r *refusal) forSender() string {
	if r.reason == unauthorized {
		return "the token or the stream key does not allow this channel and source; the ingest's log says why"
	}
	return "this sender is refused: " + r.err.Error()
}
