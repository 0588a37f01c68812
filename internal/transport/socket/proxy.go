package socket

import (
	"bufio"
	"errors"
	"net"
	"slices"

	"github.com/pires/go-proxyproto"
)

// ReadProxyHeader takes the PROXY protocol's header, of either version, if the connection begins with one.
// RemoteAddr is then the client's. It must precede any other use, and is only for a balancer that is trusted.
func (c *Conn) ReadProxyHeader() error {
	in := bufio.NewReader(c)
	header, err := proxyproto.Read(in)
	if err != nil && !errors.Is(err, proxyproto.ErrNoProxyProtocol) {
		return err
	}
	if header != nil && header.Command.IsProxy() {
		c.client = header.SourceAddr
	}
	following, _ := in.Peek(in.Buffered())
	unread := slices.Concat(following, c.unread)
	c.releaseIn()
	c.unread = unread
	return nil
}

// RemoteAddr returns the client's address.
func (c *Conn) RemoteAddr() net.Addr {
	if c.client != nil {
		return c.client
	}
	return c.Conn.RemoteAddr()
}
