package world_test

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// rollingRestart leaves both sources at the relay that is restarted first.
const rollingRestart = `
duration: 75s
mesh:
  relays: [a, b, e]
  links: [{between: [a, b], rtt: 60ms}, {between: [a, e], rtt: 20ms}, {between: [b, e], rtt: 40ms}]
channels:
  - name: tv
    count: 4
    stagger: true
    tracks: [video, audio]
    bitrate: 300kbit
    sources: [{name: main, at: [a], fallback: [b]}, {name: backup, at: [b], fallback: [a], cost: 100, skew: -500ms..500ms}]
viewers:
  - {count: 16, at: [e], stock: 25%%}
  - {count: 16, at: [e], delivery: stream}
  - {count: 16, at: [e], join: 40s..60s}
  - {count: 16, at: [a, b], join: 32s..34s, delivery: stream}
faults:
  - {do: drain, relays: [%s], at: 8s, for: 9s}
  - {do: drain, relays: [%s], at: 20s, for: 9s}
`

func TestAfterARollingRestartEachSourceGoesHomeUnnoticed(t *testing.T) {
	t.Parallel()
	const afterRestarts = "T01:00:29"
	moves := regexp.MustCompile(`msg=publishing publisher=(\S+) relay=(\S+)`)
	lapses := regexp.MustCompile(`(T\S+) level=INFO msg=switch .* from=main .* to=backup .*`)
	for _, order := range [][]any{{"a", "b"}, {"b", "a"}} {
		for seed := range uint64(1) {
			t.Run(fmt.Sprint(order[0], "-first-", *firstSeed+seed), func(t *testing.T) {
				t.Parallel()
				knownbug.Always(t, `the sources began at .*, and ended at`)
				report, logs := logsOf(t, saved(t, fmt.Sprintf(rollingRestart, order...)), *firstSeed+seed)
				onTarget(t, report)
				first, last := map[string]string{}, map[string]string{}
				for _, m := range moves.FindAllStringSubmatch(logs["clients.log"], -1) {
					first[m[1]], last[m[1]] = cmp.Or(first[m[1]], m[2]), m[2]
				}
				if len(first) != 8 || !maps.Equal(first, last) {
					t.Errorf("the sources began at %v, and ended at %v", first, last)
				}
				for _, m := range lapses.FindAllStringSubmatch(logs["a.log"]+logs["b.log"]+logs["e.log"], -1) {
					if m[1] > afterRestarts {
						t.Errorf("viewers left the main source: %s", m[0])
					}
				}
			})
		}
	}
}
