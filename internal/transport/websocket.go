package transport

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/qmux"
)

const draft00 = "qmux-00."

// subprotocols lists the WebSocket subprotocols for protocols, best first. Stock
// clients put a QMux draft before the protocol; the specification has it bare.
func subprotocols(protocols []string) []string {
	var all []string
	for _, p := range protocols {
		all = append(all, "qmux-02."+p, "qmux-01."+p, p, draft00+p)
	}
	return all
}

var (
	servedSubprotocols = subprotocols(served)
	// servedOnTLS are the same names as ALPN tokens. Draft 00 is spoken only on WebSocket.
	servedOnTLS = slices.DeleteFunc(subprotocols(served), func(p string) bool { return strings.HasPrefix(p, draft00) })
)

func withoutDraft(name string) string { return name[strings.IndexByte(name, '.')+1:] }

// webSocketConfig describes a connection whose upgrade settled on subprotocol,
// and which may have read past the upgrade into buffered.
func webSocketConfig(conn net.Conn, buffered *bufio.Reader, subprotocol string) qmux.Config {
	cfg := qmux.Config{
		Info:    mux.Info{Over: WebSocket, Speaks: withoutDraft(subprotocol)},
		Conn:    conn,
		Draft00: strings.HasPrefix(subprotocol, draft00),
	}
	if buffered != nil && buffered.Buffered() > 0 {
		early, _ := buffered.Peek(buffered.Buffered())
		cfg.Conn = struct {
			io.Reader
			io.Writer
		}{io.MultiReader(bytes.NewReader(bytes.Clone(early)), conn), conn}
	}
	cfg.Socket = socketOf(conn)
	return cfg
}

// acceptWebSocket upgrades r, or answers it with an error. Any origin may
// connect: authority comes from a token in the URL, never from a cookie.
func (l *Listener) acceptWebSocket(w http.ResponseWriter, r *http.Request) (Session, error) {
	offered := strings.FieldsFunc(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","),
		func(c rune) bool { return c == ',' || c == ' ' || c == '\t' })
	i := slices.IndexFunc(servedSubprotocols, func(p string) bool { return slices.Contains(offered, p) })
	if i < 0 {
		err := fmt.Errorf("no subprotocol in common; this relay speaks %s", strings.Join(servedSubprotocols, ", "))
		http.Error(w, err.Error(), http.StatusBadRequest)
		return nil, err
	}
	chosen := servedSubprotocols[i]
	conn, rw, _, err := ws.HTTPUpgrader{Timeout: handshakeTimeout, Protocol: ws.SelectEqual(chosen)}.Upgrade(r, w)
	if err != nil {
		if conn != nil {
			_ = conn.Close()
		}
		return nil, err
	}
	if http1, ok := conn.(*http1Conn); ok {
		conn = http1.Conn
		_ = conn.SetDeadline(time.Time{})
	}
	cfg := webSocketConfig(conn, rw.Reader, chosen)
	cfg.Request, cfg.Limits, cfg.Gathers, cfg.Timers, cfg.Workers = r.URL, relayLimits, true, l.timers, &l.workers
	return qmux.Start(cfg), nil
}

// upgrade asks the server on conn for a WebSocket.
func (t *target) upgrade(conn net.Conn) (qmux.Config, error) {
	buffered, hs, err := ws.Dialer{Protocols: subprotocols(t.protocols)}.Upgrade(conn, t.url)
	if err != nil {
		return qmux.Config{}, err
	}
	if hs.Protocol == "" {
		return qmux.Config{}, errors.New("the server chose no WebSocket subprotocol")
	}
	return webSocketConfig(conn, buffered, hs.Protocol), nil
}
