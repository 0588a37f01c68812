// Command sim runs the simulator: many seeds, or one seed or script with a trace.
//
//	go run ./bench/sim -seeds 100000
//	go run ./bench/sim -seeds 100000 -crowded
//	go run ./bench/sim -seeds 50000 -near 'internal/sim/testdata/*.txt'
//	go run ./bench/sim -trace 1234
//	go run ./bench/sim -trace internal/sim/testdata/NAME.txt
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/sim"
)

var (
	seeds   = flag.Int("seeds", 1000, "how many seeds to run")
	first   = flag.Int("first", 0, "the first seed")
	show    = flag.Int("show", 1, "failing scripts to print for each rule, shrunk")
	crowded = flag.Bool("crowded", false, "aim the events of a seed at each other, and at the ends of groups")
	near    = flag.String("near", "", "make a seed's script by moving the times in one of the script files that match this pattern")
	sources = flag.String("sources", "declared", "what the sources say of their timing: declared (and aligned), guessed (as the script has them), or mixed")
	trace   = flag.String("trace", "", "trace this script file, or this seed, shrunk if it fails")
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
	run := many
	if *trace != "" {
		run = one
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

// generate makes a seed's script.
var generate = sim.Random

func chooseGenerator() error {
	if err := chooseScripts(); err != nil {
		return err
	}
	switch script := generate; *sources {
	case "declared":
		generate = func(seed uint64) string { return sim.Declaring(script(seed)) }
	case "mixed":
		generate = func(seed uint64) string { return sim.Mixed(script(seed), seed) }
	case "guessed":
	default:
		return fmt.Errorf("-sources must be declared, guessed or mixed, not %q", *sources)
	}
	return nil
}

func chooseScripts() error {
	if *crowded {
		generate = sim.Crowded
	}
	if *near == "" {
		return nil
	}
	files, err := filepath.Glob(*near)
	if err != nil || len(files) == 0 {
		return fmt.Errorf("no script matches %q", *near)
	}
	scripts := make([]string, len(files))
	for i, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		scripts[i] = string(text)
	}
	generate = func(seed uint64) string { return sim.Near(scripts[seed%uint64(len(scripts))], seed) }
	return nil
}

func one() error {
	var script string
	if seed, err := strconv.ParseUint(*trace, 10, 64); err == nil {
		script = generate(seed)
		if r, _ := sim.Run(script, nil); r.Breach != nil {
			script = sim.Shrink(script, r.Breach.Rule)
		}
	} else if text, err := os.ReadFile(*trace); err == nil {
		script = string(text)
	} else {
		return err
	}
	fmt.Println(script)
	r, err := sim.Run(script, os.Stdout)
	if err == nil && r.Breach != nil {
		return r.Breach
	}
	return err
}

type run struct {
	seed   int
	script string
	sim.Result
}

func many() error {
	runs := make([]run, *seeds)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range runs {
		workers.Go(func() (err error) {
			r := &runs[i]
			r.seed = *first + i
			r.script = generate(uint64(r.seed))
			if r.Result, err = sim.Run(r.script, nil); r.Breach != nil {
				log.Printf("seed %d: %v", r.seed, r.Breach)
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	printLateness(runs)
	failed := map[string][]run{}
	for _, r := range runs {
		if r.Breach != nil {
			failed[r.Breach.Rule] = append(failed[r.Breach.Rule], r)
		}
	}
	total := 0
	for _, rule := range slices.Sorted(maps.Keys(failed)) {
		total += len(failed[rule])
		printFailures(rule, failed[rule])
	}
	if total > 0 {
		return fmt.Errorf("%d of %d seeds failed", total, len(runs))
	}
	fmt.Printf("\nall %d seeds passed\n", len(runs))
	return nil
}

// printLateness sums the runs up by their fault, or as "several".
func printLateness(runs []run) {
	byFault := map[string][]run{}
	for _, r := range runs {
		name := "several"
		if faults := sim.Faults(r.script); len(faults) == 1 {
			name = faults[0]
		}
		byFault[name] = append(byFault[name], r)
	}
	fmt.Printf("%-10s %7s   worst lateness of a run: %s\n", "fault", "runs", "p99, max (seed)")
	for _, name := range slices.Sorted(maps.Keys(byFault)) {
		list := byFault[name]
		slices.SortStableFunc(list, func(a, b run) int { return cmp.Compare(a.Lateness, b.Lateness) })
		worst := list[len(list)-1]
		fmt.Printf("%-10s %7d   %v, %v (%d)\n", name, len(list),
			list[len(list)*99/100].Lateness.Round(time.Millisecond), worst.Lateness.Round(time.Millisecond), worst.seed)
	}
}

func printFailures(rule string, runs []run) {
	slices.SortStableFunc(runs, func(a, b run) int { return cmp.Compare(len(sim.Faults(a.script)), len(sim.Faults(b.script))) })
	fmt.Printf("\n%s: %d seeds\n", rule, len(runs))
	for _, r := range runs[:min(*show, len(runs))] {
		script := sim.Shrink(r.script, rule)
		again, _ := sim.Run(script, nil)
		fmt.Printf("  seed %d: %v\n    %s\n", r.seed, again.Breach, strings.ReplaceAll(strings.TrimSpace(script), "\n", "\n    "))
	}
}
