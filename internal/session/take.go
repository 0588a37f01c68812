package session

import "github.com/hitless/hitless/internal/core/status"

// Our publishers keep their channel's take, and show it to each relay that they connect to. It then outlasts relays that can't save it.

// Takes are a relay's.
type Takes interface {
	// TakeOf returns a channel's latest take, or the zero Take. It is cheap.
	TakeOf(channel string) status.Take
	// RestoreTake offers the mesh a take, which a later one outranks.
	RestoreTake(status.Take)
	// Seal and UnsealNamed are auth.Store's.
	Seal(content any) (string, error)
	UnsealNamed(text string, content any) error
}

// keptTake is the take that a session's publisher has.
type keptTake struct {
	*session
	take status.Take // as this relay has sealed it
}

// keepTake reads the take that a publisher has brought. A bad one is ignored: it is no reason to keep a source off the air.
func (s *session) keepTake(sealed string) *keptTake {
	k, srv := &keptTake{session: s}, s.server
	if sealed == "" || srv.Takes == nil {
		return k
	}
	var take status.Take
	if err := srv.Takes.UnsealNamed(sealed, &take); err == nil && s.grant.CanPublish(take.Channel) {
		srv.Takes.RestoreTake(take)
	} else if srv.complaints.Allow() {
		srv.log.With(s.grant.Identity()...).Warn("ignoring a take that no relay of this mesh gave to this source", "remote", s.conn.RemoteAddr().String())
	}
	return k
}

// renew tells the publisher of the mesh's take. That may be the one that it brought, whose seal is void once its relay is retired.
func (k *keptTake) renew() {
	takes := k.server.Takes
	if takes == nil || k.source.Channels() != 1 { // our library publishes one
		return
	}
	for path, channel := range k.source.Published() {
		if latest := takes.TakeOf(channel); latest != k.take && latest.Version > 0 {
			if sealed, err := takes.Seal(latest); err == nil {
				k.viewer.Publisher.TellTake(path, sealed)
			}
			k.take = latest
		}
	}
}
