package viewer_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestATokensHoldersShareItsSeats(t *testing.T) {
	mesh := auth.Mesh(t.TempDir())
	if err := errors.Join(mesh.Init(), mesh.IssueRelay("a", []string{"a.example"})); err != nil {
		t.Fatal(err)
	}
	store, err := auth.Load(auth.Options{Name: "a", Dir: mesh.RelayDir("a")})
	if err != nil {
		t.Fatal(err)
	}
	holder := func(seats int) viewer.Config {
		token, err := auth.Sign(mesh.Path(auth.SigningKeyFile), auth.Claims{Scope: auth.Scope{Watch: []string{"news"}}, Seats: seats})
		grant, refused := store.Authorize("/", token)
		if err != nil || refused != nil {
			t.Fatal(err, refused)
		}
		return viewer.Config{Grant: grant}
	}
	shared, other := holder(2), holder(1)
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
