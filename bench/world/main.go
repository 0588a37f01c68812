// Command world runs drills in virtual time, on whole relays and the real library. See docs/simulator.md.
//
//	go run ./bench/world -out DIR scenarios/faults/edge.yaml
//	go run ./bench/world -seeds 20 scenarios/ci/*.yaml
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

var (
	seed    = flag.Uint64("seed", 0, "the first seed, which is added to the scenario's")
	seeds   = flag.Uint64("seeds", 1, "how many seeds to run of each scenario")
	only    = flag.String("only", "", "keep only the fault of this `name`, at the time of the first")
	workers = flag.Int("workers", min(runtime.GOMAXPROCS(0), 6), "how many to run at once")
	out     = flag.String("out", "", "keep the logs of a single run in this `directory`")
	flags   = flag.String("flags", "", "more flags for the relays, such as '--log-level debug'")
	profile = flag.String("profile", "", "write a CPU profile of a single run to this `file`")
)

var errBreached = errors.New("the promises did not hold")

func main() {
	flag.Parse()
	log.SetFlags(0)
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	single := flag.NArg() == 1 && *seeds == 1
	if flag.NArg() == 0 || !single && *out+*profile != "" {
		return errors.New("give one or more scenario files; -out and -profile are for one file and one seed")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	dir, err := os.MkdirTemp("", "world")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	engine, err := world.Build(ctx, dir)
	if err != nil {
		return err
	}
	if !single {
		return sweep(ctx, engine)
	}
	report, err := engine.Run(ctx, world.Run{Scenario: flag.Arg(0), Seed: *seed, Only: *only, Flags: strings.Fields(*flags), Dir: *out, Profile: *profile}, os.Stderr)
	if err != nil {
		return errors.Unwrap(err) // the engine has said why
	}
	fmt.Print(report)
	return verdict(report)
}

func verdict(r *judge.Report) error {
	if r.Outcome != judge.Held {
		return errBreached
	}
	return nil
}

// sweep prints a line for each run.
func sweep(ctx context.Context, engine world.Engine) error {
	var runs errgroup.Group
	runs.SetLimit(*workers)
	for n := range *seeds {
		for _, file := range flag.Args() {
			runs.Go(func() error {
				began := time.Now()
				r, err := engine.Run(ctx, world.Run{Scenario: file, Seed: *seed + n, Only: *only, Flags: strings.Fields(*flags)}, io.Discard)
				if err != nil {
					log.Print(err)
					return err
				}
				fmt.Printf("%s -seed %d (%.0f s): %s, %d groups, %d skipped, %d froze, %d moves, %d refusals, longest gap %.1f ms%s\n",
					file, *seed+n, time.Since(began).Seconds(), r.Outcome, r.Groups, r.Missed, r.Froze, r.Moves, r.Refusals, r.Gap, firstBreaches(r))
				return verdict(r)
			})
		}
	}
	return runs.Wait()
}

func firstBreaches(r *judge.Report) (text string) {
	for _, p := range r.Promises {
		if !p.Held {
			b := p.Breaches[0]
			text += fmt.Sprintf("\n    %s after %s, at %.1fs: %s", p.Name, b.After, b.At.Seconds(), b.What)
		}
	}
	if len(r.Failures) > 0 {
		text += "\n    " + r.Failures[0]
	}
	return text
}
