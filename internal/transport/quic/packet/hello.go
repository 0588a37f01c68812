package packet

// WholeMessages returns how many bytes at the start of a CRYPTO stream are whole TLS messages.
func WholeMessages(b []byte) (n int) {
	for r := (reader{rest: b}); ; n = len(b) - len(r.rest) {
		r.bytes(1) // its type
		if r.bytes(r.fixed(3)); r.bad {
			return n
		}
	}
}

// Protocols returns the ALPN tokens of a ClientHello, as far as they can be read. That lets a server
// refuse a client for a tenth of what it costs to have crypto/tls show the hello.
func Protocols(hello []byte) (tokens []string) {
	const headVersionAndRandom, alpnExtension, most = 4 + 2 + 32, 16, 64
	r := reader{rest: hello}
	r.bytes(headVersionAndRandom)
	r.bytes(r.fixed(1)) // the session ID
	r.bytes(r.fixed(2)) // the cipher suites
	r.bytes(r.fixed(1)) // the compression methods
	for r.fixed(2); len(r.rest) > 0; {
		if kind, list := r.fixed(2), (reader{rest: r.bytes(r.fixed(2))}); kind == alpnExtension {
			for list.fixed(2); len(list.rest) > 0 && len(tokens) < most; {
				tokens = append(tokens, string(list.bytes(list.fixed(1))))
			}
		}
	}
	return tokens
}
