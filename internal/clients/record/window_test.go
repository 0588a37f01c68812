package record

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/clients/record/store"
)

// BenchmarkStart is what a player asks for before it can show a window, from a recorder that has read nothing yet.
// HITLESS_TEST_S3 may name a server to use in place of a folder, as in the store's tests.
func BenchmarkStart(b *testing.B) {
	const longest = 24 * time.Hour
	place, s3 := b.TempDir(), store.S3{Endpoint: os.Getenv("HITLESS_TEST_S3"), AccessKey: "test", SecretKey: "test-secret"}
	windows := []time.Duration{time.Minute, 2 * time.Hour, longest}
	if s3.Endpoint != "" {
		place, windows = fmt.Sprint("s3://archive/", time.Now().UnixNano()), windows[:2]
	}
	to, err := store.Open(place, s3)
	must(b, err)
	made := newMemory()
	r, src, length := start(b, made, 0), newSource(b, 0), windows[len(windows)-1]+time.Minute
	src.play(b, 0, r)
	ended := time.Now()
	for age := length; age > 0; age -= period {
		for _, track := range []string{"video", "audio"} {
			src.origin = time.Now().Add(age - length - period)
			g := src.group(b, track)
			for g.Age = age + time.Since(ended); r.channel.backlog.delay() > 100*time.Millisecond; {
				time.Sleep(time.Millisecond)
			}
			r.channel.Group(track, g)
		}
	}
	r.stop()
	var puts errgroup.Group
	puts.SetLimit(64)
	for key, data := range made.objects {
		puts.Go(func() error { return to.Put(b.Context(), key, data) })
	}
	must(b, puts.Wait())

	for _, window := range windows {
		b.Run(window.String(), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				r := start(b, to, 0)
				for _, track := range []string{"video", "audio"} {
					items := r.list(track, "window="+(window+time.Since(ended)).String())
					if want := int(window / period); len(items) < want-10 || items[0].gap || items[want-11].gap {
						b.Fatalf("%d groups, want %d", len(items), want)
					}
					r.get(items[0].init)
					r.get(items[0].link)
				}
				r.stop()
			}
		})
	}
}
