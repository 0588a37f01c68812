package feeds

import (
	"fmt"
	"testing"
	"time"
)

// A stoppage stops a receiver, and returns what starts it again.
type stoppage func(*receiver) (resume func())

var stoppages = map[string]stoppage{
	"stall": func(r *receiver) func() {
		r.deaf = true
		return func() { r.deaf = false }
	},
	"pause": func(r *receiver) func() {
		r.holdUp(time.Hour)
		return func() { r.coming[0].at = 0 }
	},
	"kill": func(r *receiver) func() {
		r.kill()
		return r.start
	},
}

// coldEdge adds a fourth relay, takes the backup, and has the viewer leave.
func (st *station) coldEdge() {
	st.addSite("cold")
	taken := st.take("backup")
	st.play(6 * s)
	st.must(<-taken)
	st.viewer.watcher.Close()
	st.play(2 * s)
}

// join brings a new viewer to the relay that has never played the channel.
func (st *station) join(owedFrom time.Duration) {
	st.viewer = st.newViewer(st.sites[3])
	st.viewer.excuse(0, owedFrom)
}

func TestAViewerWhoComesInAnOutageStartsOnTheTakenSource(t *testing.T) {
	t.Parallel()
	for name, stop := range stoppages {
		for _, skew := range []time.Duration{-400 * ms, 40 * ms, 400 * ms} {
			for _, c := range []struct{ dark, early time.Duration }{{5200 * ms, 1500 * ms}, {8 * s, 4 * s}, {8700 * ms, 100 * ms}, {9500 * ms, -200 * ms}, {9500 * ms, -700 * ms}, {7700 * ms, -2100 * ms}, {7700 * ms, -1900 * ms}} {
				t.Run(fmt.Sprint(name, skew, c.dark, c.early), func(t *testing.T) {
					t.Parallel()
					onAir(t, pal, usualStart, func(st *station) {
						st.main.skew, st.backup.skew = max(-skew, 0), max(skew, 0)
						st.coldEdge()
						main, backup := stop(st.main), stop(st.backup)
						back := st.now() + c.dark
						st.play(c.dark - max(c.early, 0))
						if c.early > 0 {
							st.join(back + 2*pal.group)
							st.play(c.early)
						}
						main()
						if backup(); c.early < 0 {
							st.play(-c.early)
							st.join(back + 2*pal.group)
						}
						st.play(9 * s)
						st.viewer.wantOnly("backup", 0)
					})
				})
			}
		}
	}
}

func TestAViewerStartsPromptlyIfTheTakenSourceStaysAway(t *testing.T) {
	t.Parallel()
	for name, stop := range stoppages {
		for _, early := range []time.Duration{3 * s, -5 * s} {
			t.Run(fmt.Sprint(name, early), func(t *testing.T) {
				t.Parallel()
				onAir(t, pal, usualStart, func(st *station) {
					st.coldEdge()
					main := stop(st.main)
					stop(st.backup)
					st.play(4500 * ms)
					if early > 0 {
						st.join(26 * s) // the first keyframe after the outage
						st.play(early)
						main()
						st.play(3500 * ms)
					} else {
						main()
						st.play(-early)
						st.join(24*s + pal.group)
						st.play(s)
					}
					st.viewer.wantStarted()
				})
			})
		}
	}
}

// wantStarted fails the test unless each track has had a group.
func (v *viewer) wantStarted() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.got) < len(tracks) {
		v.st.t.Errorf("at %v only %d tracks have started", v.st.now(), len(v.got))
	}
}
