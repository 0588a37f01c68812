//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// measureParked opens spare connections as the library does, and reports the heap and stacks that each keeps at the relay.
func measureParked(r *relay, scheme string) {
	const count = 1000
	d, ctx := transport.Dialer{TLS: r.tls, SharedSockets: 16}, context.Background()
	defer d.Close()
	path := "/?near=1&park=1&purpose=spare&standby=other&jwt=" + r.token
	time.Sleep(3 * time.Second) // in which the relay forgets those that have closed
	before := r.held()
	for range count {
		s := must(d.DialFor(ctx, scheme+"://"+r.addr+path, transport.Spare))
		defer s.Close(0, "")
		s.Accept(func(s transport.RecvStream) { _, _ = io.Copy(io.Discard, s) }, func(transport.Stream) {})
		setup := lite.Setup{Role: lite.RoleSubscriber}
		if s.Kind() == transport.TLS || s.Kind() == transport.QUIC {
			setup.Path = path
		}
		check(must(s.OpenUni(ctx)).WriteFrames(setup.Append(nil), nil, true))
		must(must(s.OpenBidi(ctx)).Write(lite.Subscribe{Path: lite.NoticePath, Track: lite.NoticeTrack}.Append(nil)))
		defer func() { check(context.Cause(s.Context())) }()
	}
	time.Sleep(time.Second)
	fmt.Printf(", parked %.1f KB\n", float64(r.held()-before)/count/1000)
}
