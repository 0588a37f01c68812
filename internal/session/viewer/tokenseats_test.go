package viewer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

// holder returns the Config of a viewer whose token has so many seats.
func holder(t *testing.T, seats int) viewer.Config {
	t.Helper()
	mesh := auth.Mesh(t.TempDir())
	if err := errors.Join(mesh.Init(), mesh.IssueRelay("a", []string{"a.example"})); err != nil {
		t.Fatal(err)
	}
	store, err := auth.Load(auth.Options{Name: "a", Dir: mesh.RelayDir("a")})
	if err != nil {
		t.Fatal(err)
	}
	token, err := auth.Sign(mesh.Path(auth.SigningKeyFile), auth.Claims{Scope: auth.Scope{Watch: []string{"news"}}, Seats: seats})
	grant, refused := store.Authorize("/", token)
	if err != nil || refused != nil {
		t.Fatal(err, refused)
	}
	return viewer.Config{Grant: grant}
}

func TestATokensHoldersShareItsSeats(t *testing.T) {
	shared, other := holder(t, 2), holder(t, 1)
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		hubtest.Play(r.Sink("video"), 0, 0)
		asks := func(cfg viewer.Config, track string) *hubtest.Stream {
			return r.ConnectAs(0, cfg).Watch(track, lite.Terms{})
		}
		first := asks(shared, "video")
		got := []string{asks(shared, "video").Ending(), asks(shared, "video").Ending(), asks(shared, "catalog.json").Ending(), asks(other, "video").Ending()}
		first.Leave()
		hubtest.Sleep(0)
		got = append(got, asks(shared, "video").Ending(), asks(shared, "video").Ending())
		if want := []string{"", "limit", "", "", "", "limit"}; !slices.Equal(got, want) {
			r.Errorf("got %q, want %q", got, want)
		}
	})
}

func TestATokenThatComesAndGoesHoldsNoMoreThanTwiceItsSeats(t *testing.T) {
	for _, sessions := range []int{1, 10} {
		cfg := holder(t, 1)
		hubtest.Run(t, viewer.Options{Capacity: 20 * hubtest.Bitrate}, func(r *hubtest.Rig) {
			hubtest.Play(r.Sink("video"), 0, 1)
			var clients []*hubtest.Client
			for range sessions {
				clients = append(clients, r.ConnectAs(0, cfg))
			}
			for i := range 30 {
				s := clients[i%sessions].Watch("video", lite.Terms{})
				hubtest.Sleep(20 * time.Millisecond)
				if s.Ending() != "" {
					r.Errorf("%d sessions: subscription %d got %q", sessions, i, s.Ending())
				}
				s.Leave()
				hubtest.Sleep(20 * time.Millisecond)
			}
			if room := r.Hub.Room(); room < 0.75 {
				r.Errorf("%d sessions leave %.2f of the room", sessions, room)
			}
		})
	}
}

func TestAViewerThatHasVanishedGivesUpItsTokensSeat(t *testing.T) {
	cfg := holder(t, 1)
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, old := r.Sink("video"), r.ConnectAs(0, cfg)
		old.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 1)
		hubtest.Sleep(100 * time.Millisecond)
		old.Stopped.Store(true)
		again := r.ConnectAs(0, cfg)
		control := again.Watch("video", lite.Terms{})
		if hubtest.Play(sink, 2, 3); control.Ending() != "" || len(again.Finished(0)) == 0 {
			r.Errorf("it came back, and had %v and then %q", again.Finished(0), control.Ending())
		}
	})
}
