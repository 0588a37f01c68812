//go:build linux

// Fanoutbench measures how many viewers a busy core carries. Run it through
// bench/fanout.
//
// By default the relay is an edge that gets 200 channels of uneven popularity over a link,
// each with sound and captions. The channels' cost counts, so compare only equal numbers of viewers.
//
// Each subject runs in turn on the same cores, with the same groups, and its
// viewers compare every byte. The figure is viewers divided by the cores that the
// server used, kernel time included. On loopback that time also holds part of the
// viewers' receiving, for every subject alike.
package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/hitless/hitless/internal/auth"
)

type options struct {
	work
	hitless, self, cert, key string
	serverCores, loadCores   []int
	viewers, rounds          int
	groups, warmup           uint64
	during                   string
	chosen                   []*subject
	interrupted              atomic.Pointer[func()] // ends what would outlive this process
}

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "fanout:", err)
		os.Exit(1)
	}
}

func run() error {
	var all []string
	for _, s := range subjects {
		all = append(all, s.name)
	}
	o := new(options)
	names := pflag.StringSlice("subjects", []string{"tls-ahead"}, "what to measure, of "+strings.Join(all, ", ")+"; ahead is as the libraries ask, and low has a 300 ms buffer")
	one := pflag.Bool("one-channel", false, "short for --channels 1 --tracks 1, with limit and tls as the default subjects")
	cores := pflag.Int("cores", 1, "cores for the server; the load has the rest")
	pflag.IntSliceVar(&o.serverCores, "pin", nil, "the `cores` for the server, in place of the last --cores of this process's")
	bitrate := pflag.Int("bitrate", 3_000_000, "bit/s of each channel's pictures")
	pflag.IntVar(&o.viewers, "viewers", 0, "viewers (default: enough to keep the cores nearly half busy, as far as open files allow)")
	pflag.IntVar(&o.Channels, "channels", 200, "channels; each has a viewer, and a few have most of them")
	pflag.IntVar(&o.Tracks, "tracks", len(tracks), "1 is pictures alone, 2 adds sound, and 3 captions too")
	pflag.IntVar(&o.Frames, "frames", 60, "frames in each 2 s group")
	pflag.Float64Var(&o.Line.Bitrate, "line", 100e6, "bit/s of each QUIC viewer's line")
	pflag.DurationVar(&o.Line.RTT, "rtt", 20*time.Millisecond, "its round trip")
	pflag.Float64Var(&o.Line.Loss, "loss", 0, "the share of packets that it loses each way")
	others := pflag.StringSlice("against", nil, "other `binaries` of the relay, each of which takes a turn at every subject that the relay serves")
	pflag.IntVar(&o.rounds, "rounds", 3, "runs of each subject")
	pflag.Uint64Var(&o.groups, "groups", 4, "groups measured in each run")
	pflag.Uint64Var(&o.warmup, "warmup", 6, "groups between the last join and the first measured; a new relay lets a crowd in over 6 s, and the rest ask again")
	pflag.StringVar(&o.during, "during", "", "shell `command` to start with each measurement; it has $PID, $ADMIN, $LOGS and $SUBJECT")
	pflag.StringVar(&o.hitless, "hitless", "hitless", "the relay's binary")
	spec := pflag.String("job", "", "")
	_ = pflag.CommandLine.MarkHidden("job")
	pflag.Parse()
	if *spec != "" {
		return runJob(*spec)
	}
	if *one {
		o.Channels, o.Tracks = 1, 1
		if !pflag.CommandLine.Changed("subjects") {
			*names = []string{"limit", "tls"}
		}
	}
	if o.Tracks < 1 || o.Tracks > len(tracks) {
		return fmt.Errorf("--tracks must be from 1 to %d", len(tracks))
	}
	if min(o.Channels, o.Frames, o.rounds, int(o.groups), int(o.warmup)) < 1 || *bitrate < 8*o.Frames {
		return errors.New("--channels, --frames, --rounds, --groups, --warmup and --bitrate must be positive")
	}
	o.FrameSize = *bitrate / 8 * int(period/time.Second) / o.Frames
	_, _ = rand.Read(o.Seed[:])
	o.init()
	if err := errors.Join(o.choose(*names, *others), o.divideCores(*cores)); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "fanout")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	mesh := auth.Mesh(dir)
	o.cert, o.key = filepath.Join(mesh.RelayDir("bench"), auth.CertFile), filepath.Join(mesh.RelayDir("bench"), auth.KeyFile)
	o.self, err = os.Executable()
	if err := errors.Join(err, mesh.Init(), mesh.IssueRelay("bench", nil)); err != nil {
		return err
	}
	go o.exitOnSignal()
	return o.compare()
}

func (o *options) exitOnSignal() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	<-signals
	if kill := o.interrupted.Load(); kill != nil {
		(*kill)()
	}
	os.Exit(1)
}

func runJob(spec string) error {
	j := new(job)
	if err := json.Unmarshal([]byte(spec), j); err != nil {
		return err
	}
	j.init()
	return map[string]func(*job) error{"limit": runLimit, "limit-quic": runLimitQUIC, "sources": runSources, "viewers": runViewers}[j.Role](j)
}

func (o *options) choose(names, others []string) error {
	for _, name := range names {
		i := slices.IndexFunc(subjects, func(s subject) bool { return s.name == name })
		if i < 0 {
			return fmt.Errorf("--subjects: there is no %q; see --help", name)
		}
		s := &subjects[i]
		if !s.ours() && o.Tracks > 1 {
			return fmt.Errorf("--subjects: %s carries only pictures; add --one-channel or --tracks 1", name)
		}
		if _, err := exec.LookPath(s.needs); s.needs != "" && err != nil {
			fmt.Printf("%s is left out: %s is not on PATH\n", name, s.needs)
			continue
		}
		o.chosen = append(o.chosen, s)
		for _, binary := range others {
			if other := *s; s.ours() {
				other.name, other.binary = name+"@"+binary, binary
				o.chosen = append(o.chosen, &other)
			}
		}
	}
	return nil
}

func (o *options) divideCores(server int) error {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return err
	}
	var cores []int
	for i := 0; len(cores) < set.Count(); i++ {
		if set.IsSet(i) {
			cores = append(cores, i)
		}
	}
	if len(o.serverCores) > 0 {
		o.loadCores = slices.DeleteFunc(cores, func(c int) bool { return slices.Contains(o.serverCores, c) })
		return nil
	}
	if server < 1 || server >= len(cores) {
		return fmt.Errorf("--cores: %d of %d leaves none for the server or for the load", server, len(cores))
	}
	// The first core takes most of a machine's interrupts.
	o.loadCores, o.serverCores = cores[:len(cores)-server], cores[len(cores)-server:]
	return nil
}

// compare runs the subjects alternately, and prints each run and then medians.
func (o *options) compare() error {
	const row = "%-32s %7v %5v %12v %11v %9v %13v %7v\n"
	fmt.Printf(row, "subject", "viewers", "cores", "viewers/core", "Gbit/s/core", "KB/viewer", "ms p50/p99", "missing")
	perCore := map[string][]float64{}
	var failed []string
	for range o.rounds {
		for _, s := range o.chosen {
			r, err := o.run(s)
			if err != nil {
				fmt.Printf("%-32s failed: %v\n", s.name, err)
				failed = append(failed, s.name)
				continue
			}
			// Only what was delivered counts.
			figure := float64(len(r.late)) / float64(o.groups) / r.cores
			fmt.Printf(row, s.name, r.viewers, fmt.Sprintf("%.2f", r.cores), int(figure),
				fmt.Sprintf("%.2f", figure*8*float64(o.groupSize())/period.Seconds()/1e9),
				int(r.memory/1024), quantiles(r.late, "%.0f/%.0f"), r.missing)
			if len(r.hop) > 0 {
				fmt.Printf("  the hop adds %s ms (p50/p99) to a frame\n", quantiles(r.hop, "%.2f/%.2f"))
			}
			if r.acks > 0 {
				fmt.Printf("  %.1f packets for each acknowledgement\n", float64(r.packets)/float64(r.acks))
			}
			if r.refused > 0 {
				fmt.Printf("  %d subscriptions were refused as overload in the warm-up, and asked again\n", r.refused)
			}
			if r.missing > 0 {
				fmt.Printf("  first problem: %q\n%s\n", r.problem, r.log)
				failed = append(failed, s.name)
				continue // it did less work, so its figure would flatter it
			}
			perCore[s.name] = append(perCore[s.name], figure)
		}
	}
	o.summarize(perCore)
	// A peer that drops groups is a result; our own relay doing so is a failure.
	if failed = slices.DeleteFunc(failed, func(name string) bool { return strings.HasPrefix(name, "moq-relay") || strings.Contains(name, "@") }); len(failed) > 0 {
		return fmt.Errorf("not every group was delivered by %s", strings.Join(failed, ", "))
	}
	return nil
}

func (o *options) summarize(perCore map[string][]float64) {
	fmt.Println("\nviewers a busy core: median (range), of the runs that delivered everything")
	medians := map[string]float64{}
	for _, s := range o.chosen {
		if runs := slices.Sorted(slices.Values(perCore[s.name])); len(runs) > 0 {
			medians[s.name] = runs[(len(runs)-1)/2]
			fmt.Printf("%-32s %.0f (%.0f-%.0f)\n", s.name, medians[s.name], runs[0], runs[len(runs)-1])
		}
	}
	for _, s := range o.chosen {
		if usual, _, other := strings.Cut(s.name, "@"); other && medians[usual] > 0 && medians[s.name] > 0 {
			fmt.Printf("ratio-to-%s %.3f\n", s.name, medians[usual]/medians[s.name])
		}
	}
	if medians["limit"] > 0 && medians["tls"] > 0 {
		fmt.Printf("ratio-to-limit %.3f\n", medians["tls"]/medians["limit"])
	}
}

func quantiles(sorted []time.Duration, format string) string {
	if len(sorted) == 0 {
		return "-"
	}
	ms := func(percent int) float64 { return sorted[len(sorted)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf(format, ms(50), ms(99))
}
