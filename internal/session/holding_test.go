package session_test

import (
	"crypto/tls"
	"fmt"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// dialMute opens a session that has not sent its setup.
func (r *rig) dialMute(scheme string) *peer {
	d := transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true}}
	p := &peer{Session: must(d.Dial(r.Context(), scheme+"://"+r.addr)), rig: r}
	r.Cleanup(func() { p.Close(0, "") })
	return p
}

func (p *peer) sendOnly(message []byte) error {
	s, err := p.OpenUni(p.Context())
	if err != nil {
		return err
	}
	return s.WriteFrames(message, nil, true)
}

func TestStreamsThatEndBeforeTheSetupStillCount(t *testing.T) {
	for _, scheme := range []string{"tls", "moqt"} {
		t.Run(scheme, func(t *testing.T) {
			p := newRig(t, nil).dialMute(scheme)
			for range 2000 {
				_ = p.sendOnly([]byte{lite.StreamGroup}) // it fails once the session is closed
			}
			p.expectClose(lite.CodeLimit)
		})
	}
}

// Together they are more than the window that a stranger has on QUIC.
func TestTheMostRequestsMayComeBeforeTheSetup(t *testing.T) {
	for _, scheme := range []string{"tls", "moqt"} {
		t.Run(scheme, func(t *testing.T) {
			r := newRig(t, nil)
			p := r.dialMute(scheme)
			var requests []transport.Stream
			for i := range 512 {
				requests = append(requests, p.request(lite.AnnounceRequest{Prefix: fmt.Sprint(strings.Repeat("a", 300), i)}.Append(nil)))
			}
			must(0, p.sendOnly(lite.Setup{Path: "/", Role: lite.RoleSubscriber}.Append(nil)))
			served := 0
			for _, s := range requests {
				if _, err := s.ReadByte(); err == nil {
					served++
				}
			}
			if served != 256 {
				t.Errorf("%d were served", served)
			}
		})
	}
}

// In a flood its streams wait long for a core, and a source of many channels would pass for the largest hog.
func TestASourcesGroupsAreCoveredBeforeTheyAreRead(t *testing.T) {
	r := newRig(t, nil)
	p := r.publish("moqt", lite.V05)
	unread := r.server.Covered()
	if p.begin(); r.server.Covered() != unread {
		t.Errorf("%d bytes were covered, and %d once a group had been read", unread, r.server.Covered())
	}
}
