package lite

import "strconv"

// Code is why a stream was reset or a session closed. moq-lite leaves those from
// 64 up to applications. Below that, sessions have numbers of their own: see Closing.
type Code uint32

// The codes that a relay sends. docs/moq-lite.md says what a client should do about each.
const (
	CodeCancel       Code = 1    // no longer wanted
	CodeStale        Code = 2    // a group that can no longer arrive within the budget
	CodeTimeout      Code = 0x31 // the peer did not complete a request in time
	CodeUnauthorized Code = 6    // the token does not allow it, or has expired. Released libraries need this number, and not moq-lite's 0x3B.
	CodeNotFound     Code = 0x33 // a publisher has no such track
	CodeProtocol     Code = 15   // a malformed or oversized message
	CodeUnsupported  Code = 0x30 // a kind of stream that is not served

	CodeUnavailable Code = 64 // no usable source
	CodeRenumbered  Code = 65 // the only sources left count differently
	CodeTooLong     Code = 66 // groups last longer than the budget
	CodeOverloaded  Code = 67 // the relay is full
	CodeCut         Code = 68 // the group's source failed; the number may come again
	CodeReplaced    Code = 69 // a newer connection took this source's name
	CodeDraining    Code = 70 // the relay is shutting down
	CodeLimit       Code = 71 // past a documented limit
	CodeCutOff      Code = 72 // the relay has lost its paths to the sources; in notices only
	CodeEnded       Code = 73 // every source finished; in notices, and in place of track info
	CodeSpare       Code = 74 // in a group's notice, keep a spare connection; in the first clock notice, this is one
	CodeNameInUse   Code = 75 // a source that yields found its name taken
	CodeWhole       Code = 76 // in a clock notice that answers a question: the relay reaches the whole mesh
)

// closingCodes are the numbers that moq-lite registers for closing a session.
var closingCodes = map[Code]uint32{CodeCancel: 0, CodeUnauthorized: 0x2, CodeProtocol: 0x3, CodeTimeout: 0x11, CodeUnsupported: 0x15}

// Closing returns the number with which a session is closed for this reason.
func (c Code) Closing() uint32 {
	if number, ok := closingCodes[c]; ok {
		return number
	}
	return uint32(c)
}

// ClosedWith returns the reason for a session that was closed with a number.
func ClosedWith(number uint32) Code {
	for c, n := range closingCodes {
		if n == number {
			return c
		}
	}
	return Code(number)
}

var codeNames = map[Code]string{
	CodeCancel: "cancelled", CodeStale: "stale", CodeTimeout: "timeout", CodeUnauthorized: "unauthorized",
	CodeNotFound: "not found", CodeProtocol: "protocol violation", CodeUnsupported: "unsupported",
	CodeUnavailable: "unavailable", CodeRenumbered: "renumbered", CodeTooLong: "too long",
	CodeOverloaded: "overloaded", CodeCut: "cut", CodeReplaced: "replaced", CodeDraining: "draining",
	CodeLimit: "limit", CodeCutOff: "cut off", CodeEnded: "ended", CodeSpare: "spare", CodeNameInUse: "name in use", CodeWhole: "whole",
}

func (c Code) String() string {
	if name, ok := codeNames[c]; ok {
		return name
	}
	return "code " + strconv.FormatUint(uint64(c), 10)
}
