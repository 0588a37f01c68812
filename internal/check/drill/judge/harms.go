package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
)

// maxHarmRows bounds the seconds and relays that a table lists.
const maxHarmRows = 30

// fileHarm counts a skip or a freeze with those that are like it.
func (t *trial) fileHarm(o outcome, what record.Trouble) {
	course, gap := t.course(o.group)
	t.record.AddHarm(record.Harm{
		HarmKey: record.HarmKey{
			Second: int(o.due / time.Second), Relay: t.world.Relays[o.relay].Name, Transport: cmp.Or(t.Viewer.Player, t.Viewer.Transport.String()),
			Stock: t.Viewer.Stock, Hottest: t.Viewer.Audience.IsHottest(t.Channel), Course: course,
		},
		Skipped: what.Skipped, Froze: what.Froze, Gap: gap.Round(time.Millisecond),
	}, func() record.Example { return t.harm(o) })
}

// course says how the viewer came by a group, or by the next one that it got, and how long that was after the one before.
func (t *trial) course(group int) (how string, gap time.Duration) {
	i := slices.IndexFunc(t.deliveries, func(e record.Event) bool { return int(e.Group) >= group })
	if i < 0 {
		return "got no more", 0
	} else if i == 0 {
		return "was joining", t.deliveries[0].At - t.From
	}
	from, to := t.deliveries[i-1], t.deliveries[i]
	meanwhile := t.Events[t.eventsBefore(from.At):t.eventsBefore(max(from.At, to.At))]
	switch {
	case t.world.Relays[from.Relay].Region != t.world.Relays[to.Relay].Region:
		how = "changed region"
	case from.Relay != to.Relay:
		how = "moved"
	case slices.ContainsFunc(meanwhile, func(e record.Event) bool { return e.Kind == record.Asked }):
		how = "asked again"
	case from.Source != to.Source:
		how = "changed source"
	default:
		how = "waited"
	}
	return how, to.At - from.At
}

// harmRow adds up some Harms, and keeps their shares.
type harmRow struct {
	record.Harm
	hottest          int
	clients, courses map[string]int
}

// sumHarms returns a row for each key that by makes of a Harm's, the worst first.
func sumHarms(harms []*record.Harm, by func(record.HarmKey) record.HarmKey) (rows []*harmRow) {
	byKey := map[record.HarmKey]*harmRow{}
	for _, h := range harms {
		key, n := by(h.HarmKey), h.Skipped+h.Froze
		row := byKey[key]
		if row == nil {
			row = &harmRow{Harm: record.Harm{HarmKey: key}, clients: map[string]int{}, courses: map[string]int{}}
			byKey[key], rows = row, append(rows, row)
		}
		row.Add(h)
		row.clients[choose(h.Stock, "stock ", "")+h.Transport] += n
		row.courses[h.Course] += n
		if h.Hottest {
			row.hottest += n
		}
	}
	slices.SortFunc(rows, func(a, b *harmRow) int {
		return cmp.Or(cmp.Compare(b.Skipped+b.Froze, a.Skipped+a.Froze), a.compareTimes(b))
	})
	return rows
}

func (h *harmRow) compareTimes(o *harmRow) int {
	return cmp.Or(cmp.Compare(h.Second, o.Second), cmp.Compare(h.Relay, o.Relay))
}

func (h *harmRow) String() string {
	return fmt.Sprintf("%s\t%s\t%d\t%d\t%d\t%.0f\t%s; %s", choose(h.Second == record.AnySecond, "any", fmt.Sprintf("%ds", h.Second)),
		h.Relay, h.Skipped, h.Froze, h.hottest, ms(h.Gap), ranked(h.clients), ranked(h.courses))
}

// ranked lists the largest of some counts.
func ranked(counts map[string]int) string {
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	var list []string
	for _, name := range names[:min(len(names), maxListed)] {
		list = append(list, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(list, ", ")
}

// harmRows lists the seconds and relays with the most skips and freezes, and then the sum of all.
func (r *Report) harmRows() []string {
	worst := sumHarms(r.Harms, func(k record.HarmKey) record.HarmKey { return record.HarmKey{Second: k.Second, Relay: k.Relay} })
	worst = worst[:min(len(worst), maxHarmRows)]
	slices.SortFunc(worst, (*harmRow).compareTimes)
	total := sumHarms(r.Harms, func(record.HarmKey) record.HarmKey { return record.HarmKey{Second: record.AnySecond, Relay: "all"} })
	rows := []string{"DUE AT\tVIEWERS OF\tSKIPS\tFREEZES\tHOTTEST\tGAP\tCLIENTS; HOW THEY GOT THEIR NEXT GROUP"}
	for _, row := range append(worst, total...) {
		rows = append(rows, row.String())
	}
	if len(r.HarmByPart) > 0 {
		rows = append(rows, fmt.Sprintf("In %d of the load's processes, most in: %s", len(r.HarmByPart), ranked(r.HarmByPart)))
	}
	return rows
}
