package session_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// publisher is a peer that has announced "one" and been asked for its video.
type publisher struct {
	*peer
	announcements, control transport.Stream
	id                     uint64
}

func (p *peer) announce(path string) transport.Stream {
	s, r, _ := p.accept()
	must(r.AnnounceRequest())
	var b []byte
	if p.version >= lite.V05 {
		b = lite.AnnounceOK{Hop: 1, Active: 1}.Append(b)
	}
	must(s.Write(lite.Announce{Active: true, Suffix: path}.Append(b)))
	return s
}

func (r *rig) publish(scheme string, version lite.Version) *publisher {
	r.Helper()
	p := &publisher{peer: r.dial(scheme, "/news?source=main&cost=3", version, lite.RolePublisher)}
	p.announcements = p.announce("one")
	r.expect("attach news/one main 3")
	p.answer()
	return p
}

func (p *publisher) answer() {
	p.rig.Helper()
	for range map[lite.Version]int{lite.V04: 1, lite.V05: 2}[p.version] {
		if s, r, typ := p.accept(); typ == lite.StreamSubscribe {
			p.control, p.id = s, must(r.Subscribe()).ID
			must(s.Write(lite.Reply{Kind: lite.ReplyStart, Group: 7}.Append(lite.Reply{Kind: lite.ReplyOK}.Append(nil, p.version), p.version)))
		} else {
			_ = s.WriteFrames(lite.TrackInfo{Info: media.Info{Timescale: lite.LegacyTimescale}}.Append(nil), nil, true)
		}
	}
	p.rig.expect("info 1000000")
}

// begin opens group 7 with one frame.
func (p *publisher) begin() transport.SendStream {
	p.rig.Helper()
	s := must(p.OpenUni(p.rig.Context()))
	frame := lite.FrameBytes(media.AppendFrame(nil, 5, []byte("hi")), p.version)
	must(s.Write(append(lite.GroupHeader{Subscription: p.id, Seq: 7}.Append(nil), frame...)))
	p.rig.expect("begin 7", "frame hi true")
	return s
}

func TestSourceOnEveryTransport(t *testing.T) {
	for _, c := range []struct {
		scheme  string
		version lite.Version
	}{{"ws", lite.V05}, {"tls", lite.V05}, {"moqt", lite.V05}, {"https", lite.V05}, {"ws", lite.V04}, {"https", lite.V04}} {
		t.Run(c.scheme+"-"+c.version.String(), func(t *testing.T) {
			r := newRig(t, nil)
			_ = r.publish(c.scheme, c.version).begin().Close()
			r.expect("end 7")
		})
	}
}

// A stock publisher ignores a request for a track that it has yet to create, and remembers for good that its info was not there.
func TestAnUnansweredTrackIsAskedForAgain(t *testing.T) {
	r := newRig(t, nil)
	p := &publisher{peer: r.dial("ws", "/news?source=main&cost=3", lite.V05, lite.RolePublisher)}
	p.announce("one")
	r.expect("attach news/one main 3")
	for range 2 {
		if _, _, typ := p.accept(); typ != lite.StreamSubscribe {
			t.Fatalf("a stream of type %d, before the track was known to exist", typ)
		}
	}
	p.answer()
	_ = p.begin().Close()
	r.expect("end 7")
}

func TestHowASourceEnds(t *testing.T) {
	for name, script := range map[string]func(*rig, *publisher){
		"a reset group is aborted": func(r *rig, p *publisher) {
			p.begin().Reset(0)
			r.expect("abort 7")
		},
		"a group that ends inside a frame is aborted": func(r *rig, p *publisher) {
			_ = p.begin().WriteFrames([]byte{0, 9, 'x'}, nil, true)
			r.expect("abort 7")
		},
		"an oversized frame closes the session": func(r *rig, p *publisher) {
			must(p.begin().Write([]byte{0, 0xbf, 0xff, 0xff, 0xff}))
			r.expect("abort 7", "over false", "leave false")
			p.expectClose(lite.CodeLimit)
		},
		"a disconnect is not clean": func(r *rig, p *publisher) {
			p.begin()
			p.Close(0, "")
			r.expect("abort 7", "over false", "leave false")
		},
		"a disconnect after finishing is clean": func(r *rig, p *publisher) {
			_ = p.begin().Close()
			_ = p.control.Close()
			r.expect("end 7", "over true")
			p.Close(0, "")
			r.expect("leave true")
		},
		"a group may trail the FIN and the announcement": func(r *rig, p *publisher) {
			_ = p.control.WriteFrames(lite.Reply{Kind: lite.ReplyEnd, Group: 8}.Append(nil, p.version), nil, true)
			must(p.announcements.Write(lite.Announce{Suffix: "one"}.Append(nil)))
			_ = p.begin().Close()
			r.expect("end 7", "over true", "leave true")
		},
		"an end after a reset is not clean": func(r *rig, p *publisher) {
			p.begin()
			p.control.Reset(1)
			r.expect("abort 7", "over false")
			must(p.announcements.Write(lite.Announce{Suffix: "one"}.Append(nil)))
			r.expect("leave false")
		},
		"an end with a track unfinished is not clean": func(r *rig, p *publisher) {
			p.begin()
			must(p.announcements.Write(lite.Announce{Suffix: "one"}.Append(nil)))
			r.expect("abort 7", "leave false")
		},
		"nor is it if a disconnect follows": func(r *rig, p *publisher) {
			_ = p.begin().Close()
			r.expect("end 7")
			must(p.announcements.Write(lite.Announce{Suffix: "one"}.Append(nil)))
			time.Sleep(100 * time.Millisecond)
			p.Close(0, "")
			if call := receive(r.T, r.calls); call != "leave false" {
				r.expect("leave false")
			}
		},
		"nor before the first group": func(r *rig, p *publisher) {
			must(p.announcements.Write(lite.Announce{Suffix: "one"}.Append(nil)))
			r.expect("leave false")
		},
		"an end is clean if nobody was asking": func(r *rig, p *publisher) {
			p.begin()
			receive(r.T, r.pullers).Release("video")
			r.expect("abort 7")
			must(p.announcements.Write(lite.Announce{Suffix: "one"}.Append(nil)))
			r.expect("leave true")
		},
		"a released track can be pulled again": func(r *rig, p *publisher) {
			p.begin()
			puller := receive(r.T, r.pullers)
			puller.Release("video")
			puller.Pull("video")
			r.expect("abort 7")
			r.expectReset(p.control, lite.CodeCancel)
			p.answer()
			_ = p.begin().Close()
			r.expect("end 7")
		},
		"a replaced source is told": func(r *rig, p *publisher) {
			receive(r.T, r.pullers).Replaced()
			r.expect("leave false")
			p.expectClose(lite.CodeReplaced)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			script(r, r.publish("ws", lite.V05))
		})
	}
}

func TestRefusedTrackIsAskedForAgainOnlySoOften(t *testing.T) {
	r := newRig(t, nil)
	p := r.publish("ws", lite.V04)
	puller, began := receive(t, r.pullers), time.Now()
	for range 1 + 32 + 16 { // the first request, a burst of retries, and half a second's worth
		puller.Pull("junk")
		s, _, _ := p.accept()
		s.Reset(transport.Code(lite.CodeNotFound))
		r.expect("over false")
	}
	if took := time.Since(began); took < 450*time.Millisecond {
		t.Errorf("the source was asked 49 times in %v", took)
	}
}

// The publisher allows 100 streams, and leaves requests for tracks that it lacks unanswered.
func TestJunkNamesDoNotUseUpAPublishersStreams(t *testing.T) {
	r := newRig(t, nil)
	r.stock = true
	p := r.publish("ws", lite.V05)
	p.begin()
	puller := receive(t, r.pullers)
	for i := range 2 * media.MaxTracks { // as many as the core allows, since each holds one stream
		puller.Pull(fmt.Sprint("junk", i))
	}
	asked, full := make(chan struct{}), make(chan struct{})
	go func() {
		for n := 1; ; n++ {
			select {
			case s := <-p.bidi:
				reader := lite.NewReader(s, lite.V05)
				if typ, _ := reader.Type(); typ == lite.StreamSubscribe {
					if m, _ := reader.Subscribe(); m.Track == "audio" {
						close(asked)
					}
				}
				if n == 97 { // besides the three for announcements and video
					close(full)
				}
				go func() {
					_, _ = io.Copy(io.Discard, s) // until the relay gives up
					s.Reset(0)
				}()
			case <-p.Context().Done():
				return
			}
		}
	}()
	receive(t, full)
	puller.Pull("audio")
	receive(t, asked)
	r.expect("over false") // a junk name, and not the track that flows
}
