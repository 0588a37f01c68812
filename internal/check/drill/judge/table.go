package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/hitless/hitless/internal/check/drill/record"
)

// maxListed bounds each list of a table; the JSON has them all.
const maxListed = 12

// String lays the report out for a terminal.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %.0f s, %d sources, %d viewers (%d stock, %d outside their source's region)\n",
		r.Scenario, r.Seconds, r.Sources, r.Viewers, r.Stock, r.Outside)
	fmt.Fprintf(&b, "%d groups delivered, %d skipped, %d that nobody could serve; gap between deliveries p99 %.0f ms, max %.0f ms\n",
		r.Groups, r.Missed, r.Excused, r.GapP99, r.Gap)
	fmt.Fprintf(&b, "%d source switches, %d moves between relays, %d signals; the load generator's timers were late by %.0f ms at p99, %.0f ms at most\n",
		r.Switches, r.Moves, r.Signals, r.LoadLagP99, r.LoadLag)
	fmt.Fprintf(&b, "raw lateness away from faults p50 %.0f ms, p99 %.0f ms, max %.0f ms\n", r.RawLateness.P50, r.RawLateness.P99, r.RawLateness.Max)
	if r.PortUse > 0 {
		fmt.Fprintf(&b, "the viewers asked for %.0f%% of the fullest port\n", 100*r.PortUse)
	}
	if r.Refusals > 0 {
		fmt.Fprintf(&b, "%d refusals by relays that were full, which kept %d newcomers waiting\n", r.Refusals, r.Refused)
	}
	if l := r.Links; l.Bytes > 0 {
		fmt.Fprintf(&b, "%.1f MB between relays; the peak was %.1f Mbit/s on %s, at %.1fs\n", float64(l.Bytes)/1e6, l.Peak/1e6, r.BusiestLink, l.PeakAt.Seconds())
	}
	for _, section := range []func() []string{r.timelineRows, r.spotRows, r.harmRows, r.hitRows, r.hlsRows, r.targetRows, r.relayRows, r.asideRows, r.promiseRows} {
		if rows := section(); len(rows) > 1 {
			table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
			_, _ = table.Write([]byte("\n" + strings.Join(rows, "\n") + "\n")) // a Builder takes everything
			_ = table.Flush()
		}
	}
	b.WriteString("\n")
	for _, failure := range r.Failures[:min(len(r.Failures), maxListed)] {
		fmt.Fprintf(&b, "FAILED: %s\n", failure)
	}
	for _, reason := range r.Void[:min(len(r.Void), maxListed)] {
		fmt.Fprintf(&b, "VOID: %s\n", reason)
	}
	if r.Outcome == Inconclusive {
		b.WriteString("INCONCLUSIVE: nothing failed, but " + choose(len(r.Void) > 0, "the run is void.\n", "viewers came to harm while the load ran late.\n"))
		return b.String()
	}
	fmt.Fprintf(&b, "Promises %s. Targets %s.\n", choose(r.promisesHeld(), "held", "BREACHED"), choose(r.TargetsMet, "met", "MISSED"))
	return b.String()
}

// more returns a row that says how much of a list of n was left out, if any was.
func more(n int) []string {
	if n <= maxListed {
		return nil
	}
	return []string{fmt.Sprintf("  and %d more, which --json lists", n-maxListed)}
}

func choose(ok bool, yes, no string) string {
	if ok {
		return yes
	}
	return no
}

func (r *Report) hitRows() []string {
	rows := []string{"FAULT\tCLASS\tSAMPLES\tHIT P50\tP99\tMAX\tTARGET\tRAW\tGAP\tSKIPS\tFROZE\t"}
	for _, h := range r.Hits {
		note := choose(h.Met, "met", fmt.Sprintf("MISSED, most by %s at %.1fs", h.Worst.Who, h.Worst.At.Seconds()))
		if h.Samples == 0 {
			note = "not measured"
		}
		if h.Aside > 0 {
			note += fmt.Sprintf(" (%d more set aside, of up to %.0f ms)", h.Aside, h.AsideMax)
		}
		if h.Refetch > 0 {
			note += fmt.Sprintf(" (after %.0f ms to fetch again at %g Mbit/s)", h.Refetch, h.RefetchRate/1e6)
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%.0f\t%.0f\t%.0f\t%.0f/%.0f\t%.0f\t%.0f\t%d\t%d\t%s",
			h.Fault, h.Class, h.Samples, h.P50, h.P99, h.Max, h.TargetP99, h.TargetMax, h.Raw, h.Gap, h.Skipped, h.Froze, note))
	}
	return rows
}

func (r *Report) targetRows() []string {
	rows := []string{"TARGET\tVALUE\tLIMIT\t"}
	for _, t := range r.Targets {
		rows = append(rows, fmt.Sprintf("%s\t%.6g\t%g\t%s", t.Name, t.Value, t.Limit, choose(t.Met, "met", "MISSED")))
	}
	if ex := r.NeedlessSwitch; r.Needless > 0 {
		rows = append(rows, fmt.Sprintf("One needless switch: %s at %.1fs", ex.Who, ex.At.Seconds()))
	}
	if ex := r.FirstFreeze; ex.Who != "" {
		rows = append(rows, fmt.Sprintf("The first freeze, at %.3fs, %s: %s", ex.At.Seconds(), ex.Who, ex.What))
		rows = append(rows, story(ex)...)
	}
	return rows
}

func story(ex record.Example) (rows []string) {
	for _, line := range ex.Story {
		rows = append(rows, "      "+line)
	}
	return rows
}

// relayRows gives each figure's median and largest value over the relays.
func (r *Report) relayRows() []string {
	figures := map[string][]float64{}
	most := map[string]string{}
	add := func(name string, relay *record.Relay, v float64) {
		if len(figures[name]) == 0 || v > slices.Max(figures[name]) {
			most[name] = relay.Name
		}
		figures[name] = append(figures[name], v)
	}
	for _, relay := range r.Relays {
		add("CPU, % of a core", relay, 100*relay.CPU/r.Seconds)
		n := len(relay.Usage)
		var peak record.Usage
		for _, u := range relay.Usage {
			peak.Memory, peak.Goroutines = max(peak.Memory, u.Memory), max(peak.Goroutines, u.Goroutines)
		}
		add("Memory, peak MB", relay, peak.Memory/1e6)
		add("Goroutines, peak", relay, peak.Goroutines)
		for _, g := range gauges {
			if r.flat {
				add("Flat: "+g.name+", quarter 2", relay, median(relay.Usage[n/4:n/2], g.read))
				add("Flat: "+g.name+", quarter 4", relay, median(relay.Usage[n-n/4:], g.read))
			}
		}
		for name, v := range relay.Metrics {
			add(name, relay, v)
		}
	}
	rows := []string{fmt.Sprintf("%d RELAYS\tMEDIAN\tMAX\t", len(r.Relays))}
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		// Records leave out the metrics that stayed at 0.
		values := append(make([]float64, len(r.Relays)-len(figures[name])), slices.Sorted(slices.Values(figures[name]))...)
		rows = append(rows, fmt.Sprintf("%s\t%.1f\t%.1f\t%s", name, values[len(values)/2], values[len(values)-1], most[name]))
	}
	return rows
}

func (r *Report) promiseRows() (rows []string) {
	for _, p := range r.Promises {
		rows = append(rows, p.Name+" "+choose(p.Held, "held", "BREACHED"))
		for i, b := range p.Breaches[:min(len(p.Breaches), maxListed)] {
			rows = append(rows, fmt.Sprintf("  %d after %s; first at %.3fs, %s: %s", b.Count, b.After, b.At.Seconds(), b.Who, b.What))
			if i == 0 {
				rows = append(rows, story(b.Example)...)
			}
		}
		for _, b := range p.Aside[:min(len(p.Aside), maxListed)] {
			rows = append(rows, fmt.Sprintf("  set aside: %d after %s; first at %.3fs, %s: %s", b.Count, b.After, b.At.Seconds(), b.Who, b.What))
		}
	}
	return rows
}
