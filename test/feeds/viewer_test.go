package feeds

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/media"
)

// span is a part of the programme.
type span struct{ from, to time.Duration }

// group is one that the viewer has got.
type group struct {
	span   // from its first sample to its last
	seq    uint64
	source string
	made   []time.Duration // each sample
	shift  time.Duration   // from the last one's place to its timestamp
	came   time.Duration
}

// frame is a little more than a sample lasts.
const frame = 45 * ms

// viewer watches the picture and the sound.
type viewer struct {
	st      *station
	watcher *client.Watcher
	tracks  []string
	excused map[string][]span        // by track
	overlap map[string]time.Duration // that may come twice, by track

	mu         sync.Mutex
	got        map[string][]group
	renumbered bool
}

var tracks = []string{"video", "audio"}

func (st *station) newViewer(at *site) *viewer { return st.newViewerAt(at.mesh("viewer")) }

// preview returns how a client gets that source alone.
func (r *receiver) preview() client.Mesh {
	mesh := r.site.mesh("preview")
	mesh.Relays[0] += "/?preview=" + r.name
	return mesh
}

func (st *station) newViewerAt(mesh client.Mesh) *viewer {
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: mesh})
	st.must(err)
	v := &viewer{st: st, watcher: w, got: map[string][]group{}, excused: map[string][]span{}}
	// A boundary may lie up to a picture before its keyframe, so two sources whose shifts differ may share a block or two of sound.
	v.overlap = map[string]time.Duration{"audio": 40 * ms}
	for _, track := range tracks {
		v.watch(track)
	}
	return v
}

func (v *viewer) watch(track string) {
	v.tracks = append(v.tracks, track)
	v.excuseTrack(track, 0, 6*s)
	sub, err := v.watcher.Subscribe("tv", track, client.SubscribeOptions{})
	v.st.must(err)
	go func() {
		for event, err := sub.Next(v.st.t.Context()); err == nil; event, err = sub.Next(v.st.t.Context()) {
			v.note(track, event)
		}
	}()
}

func (v *viewer) note(track string, event client.Event) {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch e := event.(type) {
	case client.Signal:
		v.renumbered = v.renumbered || e.Kind == client.Renumbered
		v.st.log("viewer").Info("signal", "track", track, "kind", e.Kind, "detail", e.Detail)
	case *client.Group:
		var made []time.Duration
		var shift time.Duration
		for _, f := range e.Frames {
			var at time.Duration
			if i := bytes.Index(f.Payload, []byte("made=")); i >= 0 { // silence has no label
				_, _ = fmt.Sscanf(string(f.Payload[i:]), label, &at)
				made, shift = append(made, at), media.TimeOf(f.Timestamp, e.Timescale)-at
			}
		}
		if len(made) > 0 {
			v.got[track] = append(v.got[track], group{span{made[0], made[len(made)-1]}, e.Seq, e.Source, made, shift, v.st.now()})
			v.st.log("viewer").Info("group", "track", track, "seq", e.Seq, "source", e.Source, "from", made[0], "to", made[len(made)-1], "age", e.Age)
		}
	}
}

// excuse lets a part of the programme be missing.
func (v *viewer) excuse(from, to time.Duration) {
	for _, track := range v.tracks {
		v.excuseTrack(track, from, to)
	}
}

func (v *viewer) excuseTrack(track string, from, to time.Duration) {
	v.excused[track] = append(v.excused[track], span{from, to})
}

// judge fails the test if the viewer was renumbered, or got anything twice, or lacks anything without an excuse.
func (v *viewer) judge() {
	v.mu.Lock()
	defer v.mu.Unlock()
	t := v.st.t
	if v.renumbered {
		t.Error("the viewer was renumbered")
	}
	for _, track := range v.tracks {
		var reached time.Duration
		lacks := func(until time.Duration) {
			for at := reached + frame; at < until; at += frame {
				if !slices.ContainsFunc(v.excused[track], func(e span) bool { return e.from-2*frame <= at && at <= e.to+frame }) {
					t.Errorf("%s lacks %v to %v", track, reached.Round(ms), until.Round(ms))
					return
				}
			}
		}
		for _, g := range v.got[track] {
			if lacks(g.from); g.from+v.overlap[track] <= reached && reached > 0 {
				t.Errorf("%s has %v to %v twice", track, g.from.Round(ms), reached.Round(ms))
			}
			reached = g.to
		}
		lacks(v.st.now() - 3*s)
	}
}

// wantNoHoles fails the test unless every sample has come, from the first group to the latest.
func (v *viewer) wantNoHoles() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for track, groups := range v.got {
		last := groups[0].from
		for _, g := range groups {
			for _, at := range g.made {
				if step := groups[0].made[1] - groups[0].made[0]; at-last > step*3/2 {
					v.st.t.Errorf("%s has a hole from %v to %v", track, last.Round(ms), at.Round(ms))
				}
				last = at
			}
		}
	}
}

// wantFresh fails the test if a group came after the default budget.
func (v *viewer) wantFresh() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for track, groups := range v.got {
		for _, g := range groups {
			if age := g.came - g.from; age > media.DefaultBudget {
				v.st.t.Errorf("%s from %v came when it was %v old", track, g.from.Round(ms), age.Round(ms))
			}
		}
	}
}

// wantInStep fails the test unless each group of sound after a place in the programme ends in step with its picture.
func (v *viewer) wantInStep(from time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, sound := range v.got["audio"] {
		for _, picture := range v.got["video"] {
			if out := sound.shift - picture.shift; sound.to >= max(from, picture.from) && sound.to <= picture.to+frame && out.Abs() > frame {
				v.st.t.Errorf("the sound is %v from its picture at %v", out.Round(ms), sound.to.Round(ms))
				return
			}
		}
	}
}

// wantOnly fails the test unless one source has supplied all that follows a place in the programme.
func (v *viewer) wantOnly(source string, from time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for track, groups := range v.got {
		if i := slices.IndexFunc(groups, func(g group) bool { return g.from >= from && g.source != source }); i >= 0 {
			v.st.t.Errorf("%s came from %s at %v", track, groups[i].source, groups[i].from.Round(ms))
		}
	}
}

// reached returns the place of the latest picture.
func (v *viewer) reached() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.got["video"][len(v.got["video"])-1].to
}
