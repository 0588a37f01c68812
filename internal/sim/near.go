package sim

import (
	"math/rand/v2"
	"regexp"
	"time"
)

var (
	// When an event happens, and how long it lasts.
	eventTimes = regexp.MustCompile(`(?m)(^| for )(\d[\d.m]*s)\b`)
	// What a script expects holds only for its own times.
	expectations = regexp.MustCompile(`(?m)^expect .*$`)
)

// Near returns a script with some of its times moved. A cause that one seed in
// 100,000 finds fails many of these, which shows whether a fix is more than luck.
func Near(script string, seed uint64) string {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 2))}
	reach := pick(g, 30*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	return eventTimes.ReplaceAllStringFunc(expectations.ReplaceAllString(script, ""), func(text string) string {
		parts := eventTimes.FindStringSubmatch(text)
		d, err := time.ParseDuration(parts[2])
		if err != nil || g.IntN(2) == 0 {
			return text
		}
		return parts[1] + max(d+g.between(-reach, reach), 50*time.Millisecond).String()
	})
}
