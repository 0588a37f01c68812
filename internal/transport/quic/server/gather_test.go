package server_test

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

// The line delivers no two packets at the same time.
func TestASessionsFirstMessagesShareAPacketEachWay(t *testing.T) {
	const count, gather = 4, 2 * ms
	dialled(t, 0, gather, func(l *line) {
		say := func(s mux.Session) {
			must(0, must(s.OpenUni(l.Context())).WriteFrames([]byte("message"), nil, true))
		}
		began, requests, answers := time.Now(), make(chan time.Time, count), make(chan time.Time, count)
		l.viewer.Accept(func(s mux.RecvStream) {
			must(io.ReadAll(s))
			answers <- time.Now()
		}, nil)
		for i := range count {
			time.AfterFunc(time.Duration(i)*gather/count, func() { say(l.viewer) })
		}
		l.relay = l.accept()
		l.relay.Accept(func(s mux.RecvStream) {
			must(io.ReadAll(s))
			requests <- time.Now()
			time.Sleep(time.Duration(len(requests)) * gather / (count + 1))
			say(l.relay)
		}, nil)
		time.Sleep(time.Second)
		asked, answered := <-requests, <-answers
		for range count - 1 {
			if request, answer := <-requests, <-answers; !request.Equal(asked) || !answer.Equal(answered) {
				l.Errorf("a request came %v after the first, and an answer %v", request.Sub(asked), answer.Sub(answered))
			}
		}
		if took := answered.Sub(began); took > rtt+2*gather+ms {
			l.Errorf("the answers took %v", took)
		}
	})
}

func TestAViewerAcknowledgesAsSeldomAsABrowserAndAGroupsEndPromptly(t *testing.T) {
	dialled(t, 0, mux.GatherFor, func(l *line) {
		l.viewer.Accept(func(s mux.RecvStream) { must(io.ReadAll(s)) }, nil)
		must(0, must(l.viewer.OpenUni(l.Context())).WriteFrames([]byte("setup"), nil, true))
		l.relay = l.accept()
		l.set(0, 12_000_000/8)
		for seq := range 3 {
			l.send(seq, 750_000, time.Now().Add(2*time.Second))
			time.Sleep(time.Second)
		}
		if p := l.relay.Progress(); p.Sent < 8*p.Answered || p.Lost > 0 {
			l.Errorf("%d packets drew %d acknowledgements, and %d were taken for lost", p.Sent, p.Answered, p.Lost)
		}
		l.set(0, 0)
		before := l.relay.Progress().Answered
		l.send(3, 5000, time.Now().Add(time.Second))
		if time.Sleep(rtt + 11*ms); l.relay.Progress().Answered == before {
			l.Error("a thin group has not been acknowledged")
		}
	})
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
