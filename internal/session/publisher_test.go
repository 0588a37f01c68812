package session_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

func (*rig) Enrol(string) (func(), error)       { return func() {}, nil }
func (*rig) Reserve(string, int, func()) func() { return func() {} }

// another has the relay ask for one more track, which gets a whole group.
func (p *publisher) another(puller contract.Puller, track string) *publisher {
	p.rig.Helper()
	puller.Pull(track)
	other := &publisher{peer: p.peer}
	other.answer()
	_ = other.begin().Close()
	p.rig.expect("end 7")
	return other
}

func (p *publisher) finish() {
	p.rig.Helper()
	_ = p.control.Close()
	p.rig.expect("over true")
}

func TestWhichDisconnectsAreCleanExits(t *testing.T) {
	const long = 3200 * time.Millisecond
	for name, script := range map[string]func(*rig, *publisher, contract.Puller){
		"not with video running, though a side track has finished": func(r *rig, p *publisher, puller contract.Puller) {
			p.another(puller, "commentary").finish()
			p.begin()
			p.Close(0, "")
			r.expect("abort 7", "over false", "leave false")
		},
		"not long after a side track finished, though nobody wants the video": func(r *rig, p *publisher, puller contract.Puller) {
			p.begin()
			puller.Release("video")
			r.expect("abort 7")
			p.another(puller, "commentary").finish()
			time.Sleep(long)
			p.Close(0, "")
			r.expect("leave false")
		},
		"not before any video, though the catalog has finished": func(r *rig, p *publisher, puller contract.Puller) {
			p.another(puller, "catalog.json").finish()
			p.Close(0, "")
			r.expect("over false", "leave false")
		},
		"long after the media finished, with the catalog still open": func(r *rig, p *publisher, puller contract.Puller) {
			p.another(puller, "catalog.json")
			_ = p.begin().Close()
			r.expect("end 7")
			p.finish()
			time.Sleep(long)
			p.Close(0, "")
			r.expect("over false", "leave true")
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			p := r.publish("ws", lite.V05)
			script(r, p, receive(t, r.pullers))
		})
	}
}

func TestTheLowestOpenGroupGivesWay(t *testing.T) {
	r := newRig(t, nil)
	p := r.publish("ws", lite.V05)
	for seq := range media.Seq(130) {
		must(must(p.OpenUni(t.Context())).Write(lite.GroupHeader{Subscription: p.id, Seq: seq}.Append(nil)))
		if seq >= 128 {
			r.expect(fmt.Sprint("abort ", seq-128))
		}
		r.expect(fmt.Sprint("begin ", seq))
	}
}

// The relay is waiting for the subscription's first reply when a group comes, and the reply then comes in two parts.
func TestAGroupMayOvertakeTheFirstReply(t *testing.T) {
	for _, scheme := range []string{"tls", "moqt", "https"} {
		t.Run(scheme, func(t *testing.T) {
			r := newRig(t, nil)
			p := &publisher{peer: r.dial(scheme, "/news?source=main&cost=3", lite.V05, lite.RolePublisher)}
			p.announce("one")
			r.expect("attach news/one main 3")
			control, request, _ := p.accept()
			p.control, p.id = control, must(request.Subscribe()).ID
			must(must(p.OpenUni(t.Context())).Write(lite.GroupHeader{Subscription: p.id, Seq: 7}.Append(nil)))
			info, _, _ := p.accept()
			_ = info.WriteFrames(lite.TrackInfo{Info: media.Info{Timescale: 1000}}.Append(nil), nil, true)
			r.expect("info 1000", "begin 7")
			reply := lite.Reply{Kind: lite.ReplyStart, Group: 100}.Append(nil, lite.V05)
			for _, part := range [][]byte{reply[:1], reply[1:]} {
				time.Sleep(100 * time.Millisecond)
				must(control.Write(part))
			}
			_ = control.Close()
			r.expect("abort 7", "over true")
		})
	}
}

func TestTheNoticesPathIsNoChannel(t *testing.T) {
	for target, path := range map[string]string{"/": lite.NoticePath, "/" + lite.NoticePath: ""} {
		t.Run(target, func(t *testing.T) {
			p := newRig(t, nil).dial("ws", target, lite.V05, lite.RolePublisher)
			p.announce(path)
			p.expectClose(lite.CodeLimit)
		})
	}
}

func TestARefusedChannelLeavesItsSessionsOthersOnTheAir(t *testing.T) {
	r := newRig(t, nil)
	r.barred.Store(new("news/two"))
	p := &publisher{peer: r.dial("ws", "/news?source=main&cost=3", lite.V05, lite.RolePublisher)}
	must(p.announce("two").Write(lite.Announce{Active: true, Suffix: "one"}.Append(nil)))
	r.expect("attach news/one main 3")
	first := receive(t, r.pullers)
	p.answer()
	time.Sleep(time.Second)
	_ = p.begin().Close()
	r.expect("end 7")

	r.barred.Store(nil)
	r.expect("attach news/two main 3")
	second := receive(t, r.pullers)
	p.answer()
	first.(contract.Refuser).Refuse(errors.New("its sound is in another format"))
	r.expect("leave false")
	time.Sleep(time.Second)
	_ = p.begin().Close()
	r.expect("end 7")

	second.(contract.Refuser).Refuse(errors.New("so is this one's"))
	p.expectClose(lite.CodeUnauthorized)
}

func TestAViewersRequestForAnEndlessSideTrackClosesNoSession(t *testing.T) {
	const catalog = `{"video":{"renditions":{"video":{}}}}`
	r := newRig(t, nil)
	p := r.publish("ws", lite.V05)
	puller := receive(t, r.pullers)
	p.send(p.another(puller, "catalog.json").id, 8, []byte(catalog))
	r.expect("begin 8", "frame "+catalog+" false", "end 8")
	must(p.another(puller, "timeline").begin().Write([]byte{0, 0xbf, 0xff, 0xff, 0xff}))
	r.expect("abort 7")
	time.Sleep(100 * time.Millisecond)
	_ = p.begin().Close()
	r.expect("end 7")
}
