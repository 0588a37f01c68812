package promises

import "time"

// oddChannels have the sources of docs/moq-lite.md whose timestamps tell no time, or
// whose frames don't come evenly. Each is healthy, and ends a group every 2 s.
var oddChannels = []channel{
	{name: "rests", first: high, shape: rests},
	{name: "rests-04", legacy: true, shape: rests},
	{name: "at-once", first: high, library: true, shape: atOnce},
	{name: "at-once-declared", first: high, library: true, declares: true, shape: atOnce},
	{name: "at-once-04", legacy: true, shape: func(int) (int, Time, int) { return 50, 0, 1 }},
	{name: "thins", first: high, shape: thins},
	{name: "stamps-zero", first: high, stamp: func(moment) Time { return 0 }},
	{name: "stamps-start-over", first: high, stamp: func(m moment) Time { return m.inGroup }},
	{name: "stamps-count", first: high, stamp: func(m moment) Time { return Time(m.frames) * time.Microsecond }},
	{name: "stamps-jump", stamp: func(m moment) Time { return m.media + m.media/(13*sec)*5*sec }},
	{name: "stamps-wrap", stamp: func(m moment) Time { return m.media % (15 * sec) }},
}

// oddScenarios are played with those channels too.
var oddScenarios = []string{
	"quiet", "source-crashes", "source-stalls", "source-slows", "both-stall", "last-source-lags", "late-for-good-alone",
	"reconnects", "relays-pause", "last-source-slows", "connections-break", "returns-and-resends", "standby-resends-and-takes-over",
	"ends-and-returns", "ingress-restarts-in-a-stall", "standby-starts-late",
}

func rests(int) (int, Time, int)  { return 12, frameGap, 1 }
func atOnce(int) (int, Time, int) { return 50, frameGap, 50 }

// thins halves the frame rate for six groups in twelve.
func thins(slot int) (int, Time, int) {
	factor := 1 + slot/6%2
	return 50 / factor, Time(factor) * frameGap, 1
}
