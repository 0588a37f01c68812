// Command sim runs the simulator: many seeds, or one seed or scenario.
//
//	go run ./bench/sim -seeds 100000
//	go run ./bench/sim -seeds 100000 -crowded
//	go run ./bench/sim -seeds 50000 -near 'internal/check/sim/testdata/*.yaml'
//	go run ./bench/sim scenarios/faults/transit.yaml
//	go run ./bench/sim -trace 1234
//	go run ./bench/sim -trace internal/check/sim/testdata/NAME.yaml
package main

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/sim"
)

var (
	seeds   = flag.Int("seeds", 1000, "how many seeds to run")
	first   = flag.Int("first", 0, "the first seed")
	show    = flag.Int("show", 1, "failing scenarios to print for each rule, shrunk")
	crowded = flag.Bool("crowded", false, "aim the events of a seed at each other, and at the ends of groups")
	narrow  = flag.Bool("narrow", false, "leave a link of the first viewer's relay with room for 110 to 190% of the channel")
	floor   = flag.Bool("floor", false, "like -narrow, but 150 to 190%, or 200 to 240% if a source sends whole groups at once")
	lossy   = flag.Bool("lossy", false, "have half of the links lose packets")
	stretch = flag.Bool("stretched", false, "lengthen the groups to up to 4 s, and give viewers budgets of up to 30 s")
	shared  = flag.Bool("shared", false, "add channels that share the first viewer's links")
	listed  = flag.Bool("lineup", false, "give the relays a line-up that describes the channels")
	takes   = flag.Bool("takes", false, "add an operator's takes")
	blanks  = flag.Bool("blanks", false, "add spells of black or silence, at one source or at all")
	operate = flag.Bool("operated", false, "replace the faults with cuts, pauses and restarts of relays, and takes beside them")
	events  = flag.Bool("events", false, "add cues, captions and a state track")
	slate   = flag.Bool("slate", false, "add a slate, and an outage of all the sources")
	with    = flag.String("with", "", "run only the seeds that have two or more faults of this kind, such as 'slow link'")
	near    = flag.String("near", "", "make a seed's scenario by moving the times in one of the scenario files that match this pattern")
	sources = flag.String("sources", "declared", "what the sources say of their timing: declared (and aligned), stamped (only media time), guessed (as the scenario has them), or mixed")
	budget  = flag.Duration("budget", 0, "give every viewer this latency budget")
	trace   = flag.String("trace", "", "trace this scenario file, or this seed, shrunk if it fails")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	// A run keeps little and allocates much.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(512 << 20)
	if err := chooseGenerator(); err != nil {
		log.Fatal(err)
	}
	var err error
	switch {
	case *trace != "":
		err = one(*trace, os.Stdout)
	case flag.NArg() > 0:
		err = one(flag.Arg(0), nil)
	default:
		err = many()
	}
	if err != nil {
		log.Fatal(err)
	}
}

// generate drafts a seed's scenario.
var generate = sim.Random

func chooseGenerator() error {
	if err := chooseScenarios(); err != nil {
		return err
	}
	vary(*stretch, sim.Stretched)
	vary(*shared, sim.Shared)
	vary(*listed, sim.Listed)
	vary(*lossy, sim.Lossy)
	vary(*narrow, sim.Narrowed)
	vary(*floor, sim.AtTheFloor)
	vary(*takes, sim.WithTakes)
	vary(*operate, sim.Operated)
	vary(*blanks, sim.WithBlanks)
	vary(*events, sim.WithEvents)
	vary(*slate, sim.WithSlate)
	if draft := generate; *budget > 0 {
		generate = func(seed uint64) *scenario.Scenario { return sim.Budgeted(draft(seed), *budget) }
	}
	switch draft := generate; *sources {
	case "declared":
		generate = func(seed uint64) *scenario.Scenario { return sim.Declaring(draft(seed)) }
	case "mixed":
		generate = func(seed uint64) *scenario.Scenario { return sim.Mixed(draft(seed), seed) }
	case "stamped":
		generate = func(seed uint64) *scenario.Scenario { return sim.Stamped(draft(seed)) }
	case "guessed":
	default:
		return fmt.Errorf("-sources must be declared, stamped, guessed or mixed, not %q", *sources)
	}
	return nil
}

// vary has every draft changed, if that is wanted.
func vary(wanted bool, change func(*scenario.Scenario, uint64) *scenario.Scenario) {
	if draft := generate; wanted {
		generate = func(seed uint64) *scenario.Scenario { return change(draft(seed), seed) }
	}
}

func chooseScenarios() error {
	if *crowded {
		generate = sim.Crowded
	}
	if *near == "" {
		return nil
	}
	files, err := filepath.Glob(*near)
	if err != nil || len(files) == 0 {
		return fmt.Errorf("no scenario matches %q", *near)
	}
	texts := make([]string, len(files))
	for i, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		if _, err := scenario.Parse(file, text); err != nil {
			return err
		}
		texts[i] = string(text)
	}
	generate = func(seed uint64) *scenario.Scenario {
		draft, _ := scenario.Draft(texts[seed%uint64(len(texts))]) // it has been parsed
		return sim.Near(draft, seed)
	}
	return nil
}

// seedText returns a seed's scenario, shrunk if it fails.
func seedText(seed uint64) string {
	text := generate(seed).String()
	if r, _ := sim.Run("", text, nil); r.Breach != nil {
		return sim.Shrink(text, r.Breach.Rule)
	}
	return text
}

// one runs a seed or a file, and prints a drill's report of it.
func one(name string, trace io.Writer) error {
	var text string
	if seed, err := strconv.ParseUint(name, 10, 64); err == nil {
		text = seedText(seed)
		fmt.Println(text)
	} else if file, err := os.ReadFile(name); err == nil {
		text = string(file)
	} else {
		return err
	}
	r, err := sim.Run(name, text, trace)
	if err != nil {
		return err
	}
	fmt.Println(judge.Verdict(r.Plan, r.Record))
	if r.Breach != nil {
		return r.Breach
	}
	return nil
}

// run is what is kept of one seed.
type run struct {
	seed     int
	faults   []string // their kinds
	breach   *sim.Breach
	beyond   bool    // see sim.Result.BeyondAnyMesh
	aside    [6]bool // by promise
	lateness time.Duration
}

func (r *run) play() error {
	draft := generate(uint64(r.seed))
	for _, f := range draft.Faults {
		r.faults = append(r.faults, sim.Kind(f))
	}
	result, err := sim.Run(fmt.Sprint("seed ", r.seed), draft.String(), nil)
	if err != nil {
		return err
	}
	if r.breach, r.beyond = result.Breach, (*narrow || *floor) && result.BeyondAnyMesh(); r.beyond {
		log.Printf("seed %d, which no mesh could pass: %v", r.seed, r.breach)
	} else if r.breach != nil {
		log.Printf("seed %d: %v", r.seed, r.breach)
	}
	sums.add(result)
	r.lateness = result.Record.RawLateness.Max
	for _, h := range result.Record.Hits {
		r.lateness = max(r.lateness, h.Raw)
	}
	for _, b := range result.Record.Breaches {
		r.aside[b.Promise] = r.aside[b.Promise] || b.Aside
	}
	return nil
}

// nextWanted returns the first seed, from this one on, that -with admits.
func nextWanted(from int) (int, error) {
	const tries = 100_000 // the rarest kind comes twice in one seed of a few hundred
	for seed := from; seed < from+tries; seed++ {
		if *with == "" {
			return seed, nil
		}
		if len(slices.DeleteFunc(generate(uint64(seed)).Faults, func(f scenario.Fault) bool { return sim.Kind(f) != *with })) >= 2 {
			return seed, nil
		}
	}
	return 0, fmt.Errorf("no seed has two faults of the kind %q; a sweep's table lists the kinds", *with)
}

func many() error {
	runs := make([]run, *seeds)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	from := *first
	for i := range runs {
		seed, err := nextWanted(from)
		if err != nil {
			return err
		}
		runs[i].seed, from = seed, seed+1
		workers.Go(runs[i].play)
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	printLateness(runs)
	printAside(runs)
	sums.print()
	failed := map[string][]run{}
	for _, r := range runs {
		if r.breach != nil {
			failed[r.breach.Rule] = append(failed[r.breach.Rule], r)
		}
	}
	total := 0
	for _, rule := range slices.Sorted(maps.Keys(failed)) {
		total += len(failed[rule])
		printFailures(rule, failed[rule])
	}
	if total > 0 {
		return fmt.Errorf("%d of %d seeds failed%s", total, len(runs), countBeyond(runs))
	}
	fmt.Printf("\nall %d seeds passed\n", len(runs))
	return nil
}

// printLateness sums the runs up by their fault, or as "several".
func printLateness(runs []run) {
	byFault := map[string][]run{}
	for _, r := range runs {
		name := "several"
		if len(r.faults) == 1 {
			name = r.faults[0]
		}
		byFault[name] = append(byFault[name], r)
	}
	fmt.Printf("%-17s %7s   worst lateness of a run: %s\n", "fault", "runs", "p99, max (seed)")
	for _, name := range slices.Sorted(maps.Keys(byFault)) {
		list := byFault[name]
		slices.SortStableFunc(list, func(a, b run) int { return cmp.Compare(a.lateness, b.lateness) })
		worst := list[len(list)-1]
		fmt.Printf("%-17s %7d   %v, %v (%d)\n", name, len(list),
			list[len(list)*99/100].lateness.Round(time.Millisecond), worst.lateness.Round(time.Millisecond), worst.seed)
	}
}

// printAside counts the runs with a breach that no relay could have known of.
func printAside(runs []run) {
	for promise := range len(run{}.aside) {
		if seeds := slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return !r.aside[promise] }); len(seeds) > 0 {
			fmt.Printf("P%d was set aside in %d seeds, such as %d\n", promise, len(seeds), seeds[0].seed)
		}
	}
}

func printFailures(rule string, runs []run) {
	slices.SortStableFunc(runs, func(a, b run) int { return cmp.Compare(len(a.faults), len(b.faults)) })
	fmt.Printf("\n%s: %d seeds\n", rule, len(runs))
	for _, r := range runs[:min(*show, len(runs))] {
		text := seedText(uint64(r.seed))
		again, _ := sim.Run("", text, nil)
		fmt.Printf("# seed %d: %v\n%s\n", r.seed, again.Breach, text)
	}
}

// countBeyond says how many of the runs no mesh could pass, if any.
func countBeyond(runs []run) string {
	if n := len(slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return !r.beyond })); n > 0 {
		return fmt.Sprintf("; no mesh could pass %d of those", n)
	}
	return ""
}
