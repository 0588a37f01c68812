// Package demo runs a small mesh of real processes, breaks it in several ways,
// and shows what its viewers saw.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/core/status"
)

const (
	channel  = "demo/synthetic"
	standby  = "backup"
	topology = "mid1-in1 mid2-in2 mid1-in2:3 mid2-in1:3 edge1-mid1 edge1-mid2 edge2-mid1 edge2-mid2"
	diagram  = `
  main   ──▶ in1 ─── mid1 ─── edge1 ──▶ %d viewers
                  ╳        ╳
  backup ──▶ in2 ─── mid2 ─── edge2 ──▶ %[1]d viewers

`
	// groupsAFault is how many groups are watched after a fault, and before the first.
	groupsAFault = 2
	// playerMargin is how late a group may be for a usual player.
	playerMargin = time.Second
	// failbackWithin is time enough for a failback to a source that has failed twice.
	failbackWithin = 20 * time.Second
	// patience ends a demo that has gone wrong.
	patience = 45 * time.Second
)

// Options adjust a demo.
type Options struct {
	// Binary is the hitless that runs the relays and sources.
	Binary string
	// FFmpeg, if set, is the ffmpeg that encodes a second channel of real video.
	FFmpeg string
	// Loop repeats the faults until ctx ends.
	Loop bool
	Out  io.Writer
}

type demo struct {
	Options
	mesh      *localmesh.Mesh
	sources   map[string]*source
	audiences []*audience // of the synthetic channel, and of the video if there is one
	results   []result
}

// Run runs the demo and removes all trace of it. Ending ctx is no error; a
// viewer who missed a group is.
func Run(ctx context.Context, o Options) error {
	dir, err := os.MkdirTemp("", "hitless-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	d := &demo{Options: o, mesh: localmesh.New(o.Binary, dir), sources: map[string]*source{
		"main":  {name: "main", ingress: "in1", colour: "green"},
		standby: {name: standby, ingress: "in2", colour: "blue", cost: 10},
	}}
	defer d.mesh.Close()

	if err = d.play(ctx); ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, d.summarise(err == nil))
}

func (d *demo) play(ctx context.Context) error {
	fmt.Fprintf(d.Out, "Starting six relays and two sources, each a process of its own.\n"+diagram, viewersAnEdge)
	if err := d.startMesh(ctx); err != nil {
		return err
	}
	// edge2 is never harmed, so these stay up.
	lookout := d.mesh.Relay("edge2")
	fmt.Fprintf(d.Out, "Live page: http://%s/\n", lookout.AdminAddr)
	if d.FFmpeg != "" {
		url, stop, err := servePlayer(lookout)
		if err != nil {
			return err
		}
		defer stop()
		fmt.Fprintf(d.Out, "Player:    %s (green frame: main; blue: backup)\n", url)
		fmt.Fprintf(d.Out, "HLS:       http://%s/hls/%s/index.m3u8\n", lookout.Addr, videoChannel)
	}
	for _, name := range d.channels() {
		check, out := checkSynthetic, d.Out
		if name == videoChannel {
			check, out = checkVideo, io.Discard // it has its columns in the summary
		}
		a := gather(name, check, out, d.mesh.Relay("edge1"), lookout)
		defer a.leave()
		d.audiences = append(d.audiences, a)
	}

	fmt.Fprintln(d.Out, "\nNo faults yet")
	if err := d.eachAudience(func(a *audience) error { return a.settle(ctx) }); err != nil {
		return err
	}
	for {
		for _, f := range d.faults() {
			if err := d.inflict(ctx, f); err != nil {
				return err
			}
		}
		if d.FFmpeg != "" {
			if err := d.goBlack(ctx); err != nil {
				return err
			}
		}
		if !d.Loop {
			return nil
		}
	}
}

func (d *demo) channels() []string {
	if d.FFmpeg == "" {
		return []string{channel}
	}
	return []string{channel, videoChannel}
}

// eachAudience calls f for all audiences at once.
func (d *demo) eachAudience(f func(*audience) error) error {
	var all errgroup.Group
	for _, a := range d.audiences {
		all.Go(func() error { return f(a) })
	}
	return all.Wait()
}

func (d *demo) startMesh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := d.mesh.AddTopology(topology); err != nil {
		return err
	}
	if err := d.mesh.Start(ctx); err != nil {
		return err
	}
	for _, s := range d.sources {
		if err := d.startSource(s); err != nil {
			return err
		}
	}
	for _, name := range d.channels() {
		if err := d.awaitPair(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// awaitPair waits until both edges know that both sources have finished a group. A viewer
// who came sooner would start on whichever did that first.
func (d *demo) awaitPair(ctx context.Context, channel string) error {
	for _, edge := range []string{"edge1", "edge2"} {
		for ; ; time.Sleep(20 * time.Millisecond) {
			routes, err := d.mesh.Relay(edge).Admin().Routes(ctx, channel)
			if err != nil {
				return fmt.Errorf("waiting for the sources at %s: %w", edge, err)
			}
			if len(routes) >= len(d.sources) && !slices.ContainsFunc(routes, func(r status.Route) bool { return r.Health != "working" }) {
				break
			}
		}
	}
	return nil
}

// result is what the viewers saw of one fault.
type result struct {
	fault   string
	tallies []tally // of each audience
}

// note adds to a fault's result, so that a demo which loops has one line for each.
func (d *demo) note(fault string, tallies []tally) {
	i := slices.IndexFunc(d.results, func(r result) bool { return r.fault == fault })
	if i < 0 {
		d.results = append(d.results, result{fault, tallies})
		return
	}
	for j, t := range tallies {
		d.results[i].tallies[j] = d.results[i].tallies[j].plus(t)
	}
}

func (d *demo) summarise(completed bool) error {
	if len(d.results) == 0 {
		return nil
	}
	const columns = " %14v %10v"
	fmt.Fprintf(d.Out, "\n%-28s"+columns, "Fault", "Groups skipped", "Worst hit")
	if len(d.audiences) > 1 {
		fmt.Fprintf(d.Out, columns, "Video: skipped", "Worst hit")
	}
	var all tally
	for _, r := range d.results {
		fmt.Fprintf(d.Out, "\n%-28s", r.fault)
		for _, t := range r.tallies {
			fmt.Fprintf(d.Out, columns, t.skipped, millis(t.hit))
			all = all.plus(t)
		}
	}
	fmt.Fprintln(d.Out, "\n\nThe hit is how much later than usual a group reached a viewer.")
	if all.hit > playerMargin {
		fmt.Fprintf(d.Out, "A player with %v of margin would have frozen.\n", playerMargin)
	}
	if all.skipped > 0 {
		return fmt.Errorf("viewers missed %d groups", all.skipped)
	}
	if !completed {
		return nil
	}
	fmt.Fprintln(d.Out, "Every viewer got every group: whole, once, and in order.")
	return nil
}

func millis(d time.Duration) string { return fmt.Sprintf("%d ms", d.Milliseconds()) }
