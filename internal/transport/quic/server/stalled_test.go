package server_test

import (
	"encoding/binary"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
)

func (l *line) setDetour(f func() time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.detour = f
}

// A group's packets are held up until the relay has given it up. Its reset is lost, and the next group overtakes them.
func TestAGroupThatWasResetDoesNotFinishAfterTheNext(t *testing.T) {
	onLine(t, 0, func(l *line) {
		send := func(seq byte, within time.Duration) {
			s := must(l.relay.OpenUni(l.Context()))
			s.JoinSeries(1, late)
			must(0, s.SetWriteDeadline(time.Now().Add(within)))
			must(0, s.WriteFrames([]byte{0, seq}, nil, true))
			time.Sleep(10 * ms)
		}
		l.setDetour(func() time.Duration { return 60 * ms })
		send(0, 20*ms)
		l.setDetour(nil)
		l.set(1, 0)
		time.Sleep(20 * ms)
		l.set(0, 0)
		send(1, time.Second)
		time.Sleep(time.Second)
		if older, newer := l.arrival(0), l.arrival(1); newer.IsZero() || older.After(newer) {
			l.Errorf("the older group finished at %v, and the newer at %v", older, newer)
		}
	})
}

// The viewer's machine loses packets, keeps them waiting and reorders them, its readers run late, and it gives some groups up and then the connection.
func TestASeriesFinishesInOrderAtAStalledViewer(t *testing.T) {
	for seed := range uint64(40) {
		dialled(t, seed, 0, func(l *line) {
			random := rand.New(rand.NewPCG(seed, 1))
			upTo := func(most time.Duration) time.Duration {
				l.mu.Lock()
				defer l.mu.Unlock()
				return time.Duration(random.Int64N(int64(most)))
			}
			ranks := map[uint16]uint64{}
			l.viewer.Accept(func(s mux.RecvStream) {
				defer time.AfterFunc(upTo(10*time.Second), func() { s.Stop(0) }).Stop()
				time.Sleep(max(upTo(4*time.Second)-2*time.Second, 0))
				if b, err := io.ReadAll(s); err == nil {
					time.Sleep(upTo(time.Second))
					rank := s.FinishRank()
					l.mu.Lock()
					defer l.mu.Unlock()
					ranks[binary.BigEndian.Uint16(b)] = rank
				}
			}, nil)
			l.relay = l.accept()
			l.setDetour(func() time.Duration { return max(time.Duration(random.Int64N(int64(4*time.Second)))-3*time.Second, 0) })
			for seq := range 30 {
				stall := upTo(time.Second)
				l.mu.Lock()
				l.loss, l.rate, l.free = []float64{0, 0.1, 0.4, 0.7}[random.IntN(4)], 1e8, time.Now().Add(stall)
				l.mu.Unlock()
				s := must(l.relay.OpenUni(l.Context()))
				s.JoinSeries(1, late)
				_ = s.SetWriteDeadline(time.Now().Add(upTo(3 * time.Second)))
				if s.WriteFrames(append(binary.BigEndian.AppendUint16(nil, uint16(seq)), make([]byte, 5000)...), nil, true) != nil {
					s.Reset(late)
				}
				time.Sleep(max(upTo(3*time.Second)-time.Second, 0))
			}
			l.viewer.Close(0, "")
			time.Sleep(5 * time.Second)
			l.mu.Lock()
			defer l.mu.Unlock()
			last := uint64(1)
			for _, seq := range slices.Sorted(maps.Keys(ranks)) {
				if ranks[seq] < last {
					l.Errorf("seed %d: group %d ended in place %d, and the one before in %d", seed, seq, ranks[seq], last)
				}
				last = ranks[seq]
			}
		})
	}
}
