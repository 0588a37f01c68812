package load

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/probe"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// quietSession takes requests and answers none, until its context ends.
type quietSession struct {
	transport.Session
	ctx context.Context
}

func (s quietSession) Context() context.Context { return s.ctx }

func (s quietSession) OpenBidi(context.Context) (transport.Stream, error) {
	return quietStream{ctx: s.ctx}, nil
}

type quietStream struct {
	transport.Stream
	ctx context.Context
}

func (quietStream) Write(b []byte) (int, error) { return len(b), nil }
func (quietStream) Stop(transport.Code)         {}
func (quietStream) Reset(transport.Code)        {}
func (s quietStream) Read([]byte) (int, error)  { <-s.ctx.Done(); return 0, io.ErrClosedPipe }
func (s quietStream) ReadByte() (byte, error)   { _, err := s.Read(nil); return 0, err }

// wholeStream has all come, and its reader is held up for a time at the end.
type wholeStream struct {
	transport.RecvStream
	data   *bytes.Reader
	rank   uint64
	heldUp time.Duration
}

func (s wholeStream) Read(b []byte) (int, error) { return s.data.Read(b) }
func (s wholeStream) ReadByte() (byte, error)    { return s.data.ReadByte() }
func (wholeStream) Stop(transport.Code)          {}
func (s wholeStream) FinishRank() uint64         { time.Sleep(s.heldUp); return s.rank }

func TestALateReaderOfALostConnectionMovesNoLaterGroup(t *testing.T) {
	planned, err := plan.Parse("s.yaml", []byte("{mesh: {relays: [a]}, channels: [{name: tv}], viewers: [{count: 1, stock: 100%}], duration: 30s}"))
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		who := slices.Collect(planned.EachViewer(plan.Shard{Count: 1}))[0]
		v := &viewer{Mesh: &Mesh{Plan: planned, Clock: plan.NewClock(time.Now())}, Viewer: who, ledger: newLedger(planned, new(record.Record))}
		s := &record.Subscription{Viewer: who, Stay: who.Stays[0]}
		v.setTracks([]*record.Subscription{s})
		first, lose := context.WithCancel(t.Context())
		p := &stockPlayer{viewer: v, byID: map[uint64]*stockTrack{}, session: quietSession{ctx: first}}
		go func() { _ = p.play(t.Context(), s) }()
		send := func(id uint64, group int, rank uint64, heldUp time.Duration) {
			seq := plan.FirstSeq + group
			data := lite.GroupHeader{Subscription: id, Seq: media.Seq(seq)}.Append(nil)
			for i := range s.Channel.Frames {
				payload := probe.Label{Group: uint32(group), Seq: uint32(seq)}.Frame(s.Channel, i, record.Period{})
				data = media.AppendFrame(data, 0, payload)
			}
			go p.receive(wholeStream{data: bytes.NewReader(data), rank: rank, heldUp: heldUp})
			synctest.Wait()
		}

		time.Sleep(4 * time.Second)
		send(1, 1, 90, time.Second)
		p.session = quietSession{ctx: t.Context()}
		lose()
		for group := 2; group <= 4; group++ {
			time.Sleep(2 * time.Second)
			send(2, group, uint64(group), 0)
		}

		var groups []int32
		for _, e := range s.Events {
			if e.Kind != record.Delivered {
				continue
			}
			if groups = append(groups, e.Group); e.At < time.Duration(e.Group+1)*2*time.Second {
				t.Errorf("group %d is recorded at %v, before its end", e.Group, e.At)
			}
		}
		if !slices.Equal(groups, []int32{1, 2, 3, 4}) || s.Flaws != nil {
			t.Errorf("it recorded the groups %v, with the flaws %v", groups, s.Flaws)
		}
	})
}
