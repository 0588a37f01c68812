package admin

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/daemon/report"
)

// A channel that flaps pushes out only its own events, until there are too many in all.
const eventsOfOne, eventsInAll = 200, 40_000

// History is a relay's bounded memory of what has happened to channels and relays.
type History struct {
	log *slog.Logger

	mu        sync.Mutex
	byChannel map[string][]report.Event // the relays' are under ""
	size      int
	lines     *rate.Limiter
	unlogged  int
}

// NewHistory returns an empty History, which logs its events but for switches.
func NewHistory(log *slog.Logger) *History {
	return &History{log: log, byChannel: map[string][]report.Event{}, lines: rate.NewLimiter(linesASecond, lineBurst)}
}

func (h *History) add(e report.Event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	events := h.byChannel[e.Channel]
	events = append(events, e)
	if h.size++; len(events) > eventsOfOne && e.Channel != "" {
		events, h.size = slices.Delete(events, 0, 1), h.size-1
	}
	if h.byChannel[e.Channel] = events; h.size > eventsInAll {
		all := h.sorted(slices.Collect(maps.Keys(h.byChannel)))
		clear(h.byChannel)
		for _, kept := range all[len(all)/4:] {
			h.byChannel[kept.Channel] = append(h.byChannel[kept.Channel], kept)
		}
		h.size = len(all) - len(all)/4
	}
	switch {
	case e.Kind == report.Switched:
	case e.Kind == report.Took || h.lines.Allow(): // who took what is never left out
		h.log.Info(e.Text, "channel", e.Channel, "event", e.Kind)
	default:
		h.unlogged++
	}
}

// flush logs how many events were too many for the log.
func (h *History) flush() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.unlogged > 0 {
		h.log.Warn("too many events to log; 'hitless events' lists them", "events", h.unlogged)
		h.unlogged = 0
	}
}

// since returns events oldest first: a channel's together with the relays', or all for "".
func (h *History) since(t time.Time, channel string) []report.Event {
	h.mu.Lock()
	defer h.mu.Unlock()
	channels := []string{"", channel}
	if channel == "" {
		channels = slices.Sorted(maps.Keys(h.byChannel))
	}
	return slices.DeleteFunc(h.sorted(channels), func(e report.Event) bool { return e.At.Before(t) })
}

func (h *History) sorted(channels []string) []report.Event {
	events := []report.Event{}
	for _, name := range channels {
		events = append(events, h.byChannel[name]...)
	}
	slices.SortStableFunc(events, func(a, b report.Event) int { return a.At.Compare(b.At) })
	return events
}
