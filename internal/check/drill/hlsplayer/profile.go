package hlsplayer

import (
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// Profile is how one kind of player behaves. The figures are those of hls.js 1.7 and Shaka 5.3.
type Profile struct {
	shaka    bool
	holdBack int // target durations from the end of the first playlist to where it starts
	// partHoldBack takes the place of a paced playlist's, unless it is 0.
	partHoldBack time.Duration
	// A request times out with no first byte, with no further one, or with no last.
	firstByte, nextByte, lastByte time.Duration
	// How often hls.js asks again for a picture's playlist, and for a segment, before it leaves a pathway.
	lists, segments retries
	// persists has hls.js wait longer after a third timeout in a row, and go on asking at its last pathway.
	persists bool
	// How often Shaka looks for a segment once it has had all, and about how long it waits after a failure.
	tick, retry time.Duration
}

type retries struct{ timeouts, errors, inAll int }

// These are as in web/src/hls.ts.
const patient, wary, persistence = 5 * time.Second, 10 * time.Second, 16

// trouble is a run of timeouts.
type trouble struct{ first, last time.Time }

// limits returns the player's timeouts just now.
func (l *load) limits() Profile {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.Profile
	if p.persists && l.trouble.last.Sub(l.trouble.first) > p.firstByte*3/2 && time.Since(l.trouble.last) < wary {
		p.firstByte = patient
	}
	return p
}

func (l *load) timedOut() {
	pause := 2 * l.limits().firstByte
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.trouble.last) > pause {
		l.trouble.first = time.Now()
	}
	l.trouble.last = time.Now()
}

// ProfileOf returns a player with its defaults or, if tuned, with the presets of web/src/hls.ts for that kind of playlist.
func ProfileOf(name string, tuned, parts bool) Profile {
	p := Profile{holdBack: 3, firstByte: 10 * time.Second, nextByte: 20 * time.Second, lastByte: 20 * time.Second, lists: retries{2, 2, 0}, segments: retries{4, 6, 0}}
	if name == scenario.Shaka {
		p = Profile{shaka: true, holdBack: 3, tick: time.Second, retry: time.Second, firstByte: 10 * time.Second, nextByte: 5 * time.Second, lastByte: 30 * time.Second}
	}
	if tuned {
		p.firstByte, p.lists, p.segments = 1500*time.Millisecond, retries{0, 2, persistence}, retries{0, 2, persistence}
		p.persists = !p.shaka
	}
	if tuned && parts {
		p.partHoldBack, p.segments = 3*time.Second, retries{2, 2, persistence}
	}
	if p.shaka && parts { // it takes these for itself when it sees parts
		p.tick, p.retry = 100*time.Millisecond, 100*time.Millisecond
	}
	if tuned && p.shaka {
		p.holdBack = 4
	}
	return p
}
