package client_test

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/format/fmp4"
)

const pictureLength = 40 * time.Millisecond

// writePictures writes 20 s of an encoder's output, from some time into its first group. Each picture comes when arrival says.
func (w *world) writePictures(out *io.PipeWriter, from time.Duration, arrival func(due time.Duration) time.Duration) {
	video := &fmp4.Track{ID: 1, Timescale: 1000, Codec: &codecs.H264{
		SPS: []byte{0x67, 0x42, 0xc0, 0x0a, 0xda, 0x18, 0x9a, 0x10, 0, 0, 3, 0, 0x10, 0, 0, 3, 3, 0xc0, 0xf1, 0x22, 0x6a},
		PPS: []byte{0x68, 0xce, 0x0f, 0xc8},
	}}
	data, err := fmp4.Init(video)
	for due := from; err == nil && due < 20*time.Second; due += pictureLength {
		if _, err = out.Write(data); err == nil {
			w.until(arrival(due))
			data, err = fmp4.Fragment(1, fmp4.Sample{
				Track: video, DTS: 200_000 + due.Milliseconds(), Duration: uint32(pictureLength.Milliseconds()), Key: due%groupLength == 0, Data: []byte{0, 0, 0, 2, 9, 0xf0},
			})
		}
	}
	out.CloseWithError(err)
}

// hitless publish holds its first pictures until it has found the keyframes, and has waited for word of the channel's time.
func TestGroupsAreDatedByPicturesThatWereHeldBack(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name               string
		from, stalls, till time.Duration
	}{
		{"no stall", 0, 0, 0},
		{"an opening burst", 0, -ms, 5000 * ms},
		{"a stall in the first group", 0, 1400 * ms, 13400 * ms},
		{"a stall before the first keyframe", 1000 * ms, 1400 * ms, 13400 * ms},
		{"a stall in the second group", 1000 * ms, 3000 * ms, 13400 * ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				p, err := client.NewPublisher(client.PublisherConfig{Mesh: w.mesh(), Channel: "tv"})
				if err != nil {
					t.Fatal(err)
				}
				defer p.Abort()
				cfg := grouping.Config{Publisher: p, Group: groupLength, Log: slog.New(slog.DiscardHandler)}
				in, out := io.Pipe()
				defer in.Close()
				go w.writePictures(out, c.from, func(due time.Duration) time.Duration {
					if due > c.stalls && due < c.till {
						return c.till + (due-c.till)/1000 // it catches up, but not in an instant
					}
					return due
				})
				r := w.relays[0]
				reader, err := fmp4.NewReader(in)
				if err == nil {
					err = grouping.Publish(w.ctx, reader, cfg)
				}
				if !errors.Is(err, fmp4.ErrCutOff) {
					t.Fatal(err)
				}
				r.with(func() {
					births := slices.SortedFunc(slices.Values(r.lives[0].births), time.Time.Compare)
					if len(births) < 9 {
						t.Fatalf("%d groups were dated", len(births))
					}
					// Nothing shows how old an opening burst is until it is over.
					for i := len(births) - 1; i >= 0 && (c.stalls >= 0 || i > 2); i-- {
						due := 18*time.Second - time.Duration(len(births)-1-i)*groupLength
						if got := births[i].Sub(w.start); (got - due).Abs() > 50*ms {
							t.Errorf("a group was due at %v, and the relay was told %v", due, got)
						}
					}
				})
			})
		})
	}
}
