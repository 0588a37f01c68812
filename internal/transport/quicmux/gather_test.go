package quicmux_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
)

// group returns bytes that no other group has.
func group(seq, size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seq)}).Read(b)
	binary.BigEndian.PutUint16(b, uint16(seq))
	return b
}

func TestANoticeAGroupAndItsEndSharePacketsUnderAHold(t *testing.T) {
	onLine(t, 0, func(l *line) {
		notices := must(l.relay.OpenUni(l.Context()))
		for seq := range 4 {
			before := l.relay.Progress().Sent
			l.relay.Hold()
			must(notices.Write(make([]byte, 50)))
			synctest.Wait() // as when an idle core takes the connection's goroutine
			s := must(l.relay.OpenUni(l.Context()))
			s.JoinSeries(1, late)
			must(s.Write(group(seq, 2000)))
			synctest.Wait()
			must(0, s.Close())
			l.relay.Flush()
			time.Sleep(rtt/2 + ms)
			if sent := l.relay.Progress().Sent - before; l.arrival(seq).IsZero() || seq > 0 && sent != 2 {
				l.Errorf("group %d took %d packets, and came at %v", seq, sent, l.arrival(seq))
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAWriteThatMustWaitEndsAHold(t *testing.T) {
	onLine(t, 0, func(l *line) {
		notices := must(l.relay.OpenUni(l.Context()))
		for seq, size := range []int{100, 5000, 100_000, 100} {
			l.relay.Hold()
			_ = notices.SetWriteDeadline(time.Now().Add(time.Second))
			for range 10 {
				must(notices.Write(make([]byte, 500)))
			}
			l.relay.Hold()
			l.send(seq, size, time.Now().Add(time.Second))
			l.relay.Flush()
			if time.Sleep(time.Second); l.arrival(seq).IsZero() {
				l.Errorf("a group of %d bytes did not come", size)
			}
		}
	})
}

func TestASessionsFirstMessagesSharePackets(t *testing.T) {
	// open returns how many packets each end sends for four requests and their answers, and how long those take.
	open := func(gather time.Duration) (up, down uint64, took time.Duration) {
		dialled(t, 0, gather, func(l *line) {
			say := func(s mux.Session, count int) {
				for range count {
					must(0, must(s.OpenUni(l.Context())).WriteFrames([]byte("message"), nil, true))
					time.Sleep(ms / 4)
				}
			}
			began, answers := time.Now(), make(chan error)
			l.viewer.Accept(func(s mux.RecvStream) {
				_, err := io.ReadAll(s)
				answers <- err
			}, nil)
			go say(l.viewer, 4)
			l.relay = l.accept()
			l.relay.Accept(func(s mux.RecvStream) { say(l.relay, len(must(io.ReadAll(s)))/len("message")) }, nil)
			for range 4 {
				must(0, <-answers)
			}
			up, down, took = l.viewer.Progress().Sent, l.relay.Progress().Sent, time.Since(began)
		})
		return up, down, took
	}
	const gather = 2 * ms
	aloneUp, aloneDown, _ := open(0)
	if up, down, took := open(gather); up > aloneUp-3 || down > aloneDown-3 || took > rtt+2*gather+ms {
		t.Errorf("%d packets up and %d down, against %d and %d without gathering, in %v", up, down, aloneUp, aloneDown, took)
	}
}

// Groups overlap, and some are reset or go stale, so each way of ending meets the reuse of room.
func TestSmallGroupsArriveIntactThoughTheyShareRoom(t *testing.T) {
	for seed := range uint64(4) {
		onLine(t, seed, func(l *line) {
			const count = 250
			random := rand.New(rand.NewPCG(seed, 2))
			l.set(0.1, 0)
			sizes := make([]int, count)
			for seq := range sizes {
				sizes[seq] = 2 + random.IntN(6000)
				s := must(l.relay.OpenUni(l.Context()))
				s.JoinSeries(uint64(seq%3), late)
				_ = s.SetWriteDeadline(time.Now().Add(time.Duration(1+random.IntN(8)) * rtt))
				b := group(seq, sizes[seq])
				cut := random.IntN(len(b))
				if s.WriteFrames(b[:cut], nil, false) != nil || seq%7 == 0 || s.WriteFrames(b[cut:], nil, true) != nil {
					s.Reset(late)
				}
				time.Sleep(time.Duration(random.IntN(200)) * ms)
			}
			time.Sleep(5 * time.Second)
			l.mu.Lock()
			defer l.mu.Unlock()
			for seq, b := range l.received {
				if seq >= count || !bytes.Equal(b, group(seq, sizes[seq])) {
					l.Errorf("seed %d: group %d was altered", seed, seq)
				}
			}
			if len(l.received) < count/2 {
				l.Errorf("seed %d: only %d groups came", seed, len(l.received))
			}
		})
	}
}
