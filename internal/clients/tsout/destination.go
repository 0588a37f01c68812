package tsout

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/clients/ingest"
)

// A Destination takes a programme's datagrams.
type Destination interface {
	// send takes some whole datagrams. An error ends the programme.
	send([]byte) error
	pace() pace
	receivers() int
	Close()
}

// A pace is how a destination takes the programme.
type pace struct {
	every time.Duration // how often to send
	burst time.Duration // the most that is made up for after a hold-up; the rest costs pictures
	held  time.Duration // how long a receiver holds a datagram, which it drops if the connection closes first
}

// Open opens a destination, whose forms are in docs/mpegts-out.md. passphrase is for an SRT URL that has none.
// Errors never quote a passphrase or a stream id.
func Open(output, passphrase string, log *slog.Logger) (Destination, error) {
	if strings.HasSuffix(output, ".ts") && !strings.Contains(output, "://") {
		return openFile(output)
	}
	u, query, err := ingest.ParseURL(output, "interface", "ttl")
	switch {
	case errors.Is(err, ingest.ErrNoURL), err == nil && u.Scheme == "rtp":
		return nil, errors.New("want srt://HOST:PORT, udp://HOST:PORT or a file that ends in .ts")
	case err != nil:
		return nil, err
	case u.Scheme == "udp":
		return openUDP(u.Host, query, log)
	}
	query.Set("passphrase", cmp.Or(query.Get("passphrase"), passphrase))
	return openSRT(u.Host, query, log)
}

type file struct{ f *os.File }

// openFile adds to a file, so that a restart wipes no recording. It first fills up a last packet that a full disk has cut short.
func openFile(name string) (Destination, error) {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err == nil && info.Size()%packetSize > 0 {
		_, err = f.Write(paddingPacket[info.Size()%packetSize:])
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return file{f}, nil
}

func (f file) send(b []byte) error {
	_, err := f.f.Write(b)
	return err
}

// pace lets a disk stall, since a file has no decoder to overflow.
func (file) pace() pace     { return pace{every: 100 * time.Millisecond, burst: 20 * time.Second} }
func (file) receivers() int { return 1 }
func (f file) Close()       { f.f.Close() }
