package demo

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/status"
)

// fault harms whatever the active route uses, and returns how to mend it.
type fault struct {
	name string
	do   func(active status.Route) (action string, undo func() error)
}

func (d *demo) faults() []fault {
	killRelay := func(name string) (string, func() error) {
		relay := d.mesh.Relay(name)
		relay.Kill()
		return "SIGKILL to " + name, relay.Start
	}
	return []fault{
		{"The active source crashes", func(active status.Route) (string, func() error) {
			s := d.sources[active.Source]
			s.kill()
			return "SIGKILL to " + s.name, func() error { return d.startSource(s) }
		}},
		{"The active source stalls", func(active status.Route) (string, func() error) {
			s := d.sources[active.Source]
			s.pause()
			return "SIGSTOP to " + s.name + ", whose connection stays open", s.resume
		}},
		{"A transit relay crashes", func(active status.Route) (string, func() error) { return killRelay(active.Hops[1]) }},
		{"The viewers' relay crashes", func(status.Route) (string, func() error) { return killRelay("edge1") }},
	}
}

// inflict waits for a healthy mesh, and then counts what the viewers see from a
// fault until the mesh is healthy again.
func (d *demo) inflict(ctx context.Context, f fault) error {
	if _, err := d.awaitHealth(ctx); err != nil {
		return err
	}
	if err := d.eachAudience(func(a *audience) error { return a.recall(ctx) }); err != nil {
		return err
	}
	awaitOneSource(ctx, d.audiences)
	// Somewhere inside a group, since a fault at its boundary would be too easy.
	if err := sleep(ctx, 200*time.Millisecond+rand.N(1200*time.Millisecond)); err != nil {
		return err
	}
	active, err := d.awaitHealth(ctx)
	if err != nil {
		return err
	}
	action, undo := f.do(active)
	fmt.Fprintf(d.Out, "\n%s: %s\n", f.name, action)
	defer d.noteTallies(f.name)
	if err := d.eachAudience(func(a *audience) error { return a.await(ctx, groupsAFault) }); err != nil {
		return err
	}
	fmt.Fprintln(d.Out, "  bringing it back")
	if err := undo(); err != nil {
		return err
	}
	if _, err := d.awaitHealth(ctx); err != nil {
		return err
	}
	return d.eachAudience(func(a *audience) error { return a.await(ctx, 1) })
}

// goBlack has the video's active source send black until its viewers have left it.
func (d *demo) goBlack(ctx context.Context) error {
	const name = "The active source goes black"
	video := d.audiences[len(d.audiences)-1]
	if _, err := d.awaitHealth(ctx); err != nil {
		return err
	}
	awaitOneSource(ctx, d.audiences)
	active, err := d.awaitStandby(ctx, videoChannel)
	if err != nil {
		return err
	}
	s, began := d.sources[active.Source], time.Now()
	fmt.Fprintf(d.Out, "\n%s: %s stays connected, and its video is black. The synthetic channel below is untouched.\n", name, s.name)
	defer d.noteTallies(name)
	if err := s.blacken(1); err != nil {
		return err
	}
	for strings.Contains(video.sources(), s.name) {
		if err := video.await(ctx, 1); err != nil {
			return err
		}
		if time.Since(began) > patience {
			return errors.New("the video's viewers are still watching black")
		}
	}
	fmt.Fprintf(d.Out, "  the video's viewers have had a group from %s, after %.0f s; bringing the picture back\n", video.sources(), time.Since(began).Seconds())
	return s.blacken(0)
}

// noteTallies records what the viewers have seen since the last fault.
func (d *demo) noteTallies(fault string) {
	var tallies []tally
	for _, a := range d.audiences {
		tallies = append(tallies, a.takeTally())
	}
	d.note(fault, tallies)
}

// awaitHealth returns the synthetic channel's active route once every relay is ready and both sources work.
func (d *demo) awaitHealth(ctx context.Context) (status.Route, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, r := range d.mesh.Relays() {
		if err := r.WaitReady(ctx); err != nil {
			return status.Route{}, err
		}
	}
	if d.FFmpeg != "" {
		if _, err := d.awaitStandby(ctx, videoChannel); err != nil {
			return status.Route{}, err
		}
	}
	return d.awaitStandby(ctx, channel)
}

// awaitOneSource gives failbacks some time to bring all viewers to one source, so that the next fault hits them all. They
// may not: an edge holds back for minutes from a source that has failed it often, and one that has restarted does not.
func awaitOneSource(ctx context.Context, audiences []*audience) {
	ctx, cancel := context.WithTimeout(ctx, failbackWithin)
	defer cancel()
	for {
		from := audiences[0].sources()
		agreed := !strings.Contains(from, "+") && !slices.ContainsFunc(audiences, func(a *audience) bool { return a.sources() != from })
		if agreed || sleep(ctx, 100*time.Millisecond) != nil {
			return
		}
	}
}

// awaitStandby returns a channel's active route once it has a working standby.
func (d *demo) awaitStandby(ctx context.Context, channel string) (status.Route, error) {
	for {
		report, err := d.mesh.Relay("edge2").Admin().Status(ctx, channel, 1)
		for _, c := range report.Channels {
			if i := slices.IndexFunc(c.Routes, func(r status.Route) bool { return r.State == "active" }); i >= 0 && len(c.Risks) == 0 {
				return c.Routes[i], nil
			}
		}
		if sleep(ctx, 100*time.Millisecond) != nil {
			return status.Route{}, errors.Join(fmt.Errorf("the mesh has no working standby: %+v", report.Channels), err)
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
