package rtmp

// A cursor reads fields off a message. After it has run out, it gives zeros.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) bytes(n int) []byte {
	if n < 0 || n > len(c.rest) {
		c.rest, c.short = nil, true
		return nil
	}
	b := c.rest[:n]
	c.rest = c.rest[n:]
	return b
}

// number reads a big-endian integer of up to four bytes.
func (c *cursor) number(size int) (n int) {
	for _, b := range c.bytes(size) {
		n = n<<8 | int(b)
	}
	return n
}

// counted reads as many bytes as an integer of that size before them says.
func (c *cursor) counted(size int) []byte { return c.bytes(c.number(size)) }
