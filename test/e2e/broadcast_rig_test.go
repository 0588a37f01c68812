package e2e

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/mpegts"
)

const (
	filmRate    = 25
	filmStart   = 7200 // in seconds
	filmTick    = 90000 / filmRate
	cueNotice   = 60 // pictures
	tsPacket    = 188
	ffmpegsMap  = 0x1000
	picturesPID = 0x100
	cuesPID     = 0x180
)

// A film has noise in its pictures, so that each is known by its last bytes, whatever number or timestamp it is given.
type film struct {
	t       *testing.T
	path    string
	cues    []int // the pictures at which breaks start and end, in turn
	numbers map[string]int
}

// shoot encodes a film with a keyframe at each cue, from which the interval of 2 s starts again.
func shoot(t *testing.T, seconds int, cues ...int) *film {
	f := &film{t: t, path: filepath.Join(t.TempDir(), "film.mp4"), cues: cues, numbers: map[string]int{}}
	forced := "0"
	for _, n := range cues {
		forced += "+eq(n," + strconv.Itoa(n) + ")"
	}
	ffmpegtest.Output(t, "-f lavfi -i testsrc2=s=160x90:r=25,noise=alls=20:allf=t -f lavfi -i sine=r=48000 -t "+strconv.Itoa(seconds)+
		" -c:v libx264 -threads 1 -preset ultrafast -qp 27 -pix_fmt yuv420p -g 50 -sc_threshold 0 -forced-idr 1 -force_key_frames expr:"+forced+" -c:a aac "+f.path)
	movie := ffmpegtest.Output(t, "-i "+f.path+" -map 0:v -c copy -f mp4 -movflags empty_moov+default_base_moof+frag_keyframe+skip_trailer -")
	for range 2 { // ftyp and moov
		movie = movie[binary.BigEndian.Uint32(movie):]
	}
	for n, mark := range f.marks(movie) {
		f.numbers[mark] = n
	}
	if len(f.numbers) != seconds*filmRate {
		t.Fatalf("the film has %d different pictures in %d s", len(f.numbers), seconds)
	}
	return f
}

func (f *film) marks(fragments []byte) (marks []string) {
	var parts fmp4.Parts
	if err := parts.Unmarshal(fragments); err != nil {
		f.t.Error(err)
	}
	for _, part := range parts {
		for _, s := range part.Tracks[0].Samples {
			marks = append(marks, string(s.Payload[max(0, len(s.Payload)-24):]))
		}
	}
	return marks
}

// pictures returns the numbers of those in some MP4 fragments.
func (f *film) pictures(fragments []byte) (numbers []int) {
	for _, mark := range f.marks(fragments) {
		n, ok := f.numbers[mark]
		if !ok {
			f.t.Errorf("a picture came that was never sent, after %v", numbers)
		}
		numbers = append(numbers, n)
	}
	return numbers
}

// cue returns the section of the film's i-th cue.
func (f *film) cue(i int) []byte {
	return [2]func(uint32, int64) []byte{cuetest.Break, cuetest.Return}[i%2](uint32(1+i/2), int64(filmStart*filmRate+f.cues[i])*filmTick)
}

// broadcast has ffmpeg play the film to some UDP addresses, and adds the cues, which ffmpeg can't write.
// Before each picture it calls onAir, which says whether that gets through.
func (o *operated) broadcast(f *film, onAir func(picture int) bool, addresses ...string) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	o.check(err)
	defer socket.Close()
	var to []net.Addr
	for _, address := range addresses {
		addr, err := net.ResolveUDPAddr("udp", address)
		o.check(err)
		to = append(to, addr)
	}
	ffmpeg := ffmpegtest.Command(o.t, "-re -i "+f.path+" -c copy -output_ts_offset "+strconv.Itoa(filmStart)+" -mpegts_copyts 1 -muxdelay 0 -pes_payload_size 0 -flush_packets 1 -f mpegts -")
	feed, into, err := os.Pipe()
	o.check(err)
	defer feed.Close()
	ffmpeg.Stdout = into
	o.Exec("encoder", ffmpeg)
	into.Close()

	programme := []byte("\x02\xb0\x22\x00\x01\xc1\x00\x00\xe1\x00\xf0\x06\x05\x04CUEI\x1b\xe1\x00\xf0\x00\x0f\xe1\x01\xf0\x00\x86\xe1\x80\xf0\x00")
	programme = binary.BigEndian.AppendUint32(programme, mpegts.CRC(programme))
	carry := func(head, section []byte) []byte {
		return slices.Concat(head, []byte{0}, section, []byte(strings.Repeat("\xff", tsPacket-5-len(section))))
	}
	packet, packets := make([]byte, tsPacket), bufio.NewReader(feed)
	for picture, through := 0, true; ; {
		if _, err := io.ReadFull(packets, packet); err != nil {
			return
		}
		datagram := packet
		switch pid := binary.BigEndian.Uint16(packet[1:]) & 0x1fff; {
		case pid == ffmpegsMap:
			datagram = carry(packet[:4], programme)
		case pid == picturesPID && packet[1]&0x40 != 0:
			if i := slices.Index(f.cues, picture+cueNotice); i >= 0 {
				datagram = append(carry([]byte{0x47, 0x40 | cuesPID>>8, cuesPID & 0xff, 0x10 | byte(i%16)}, f.cue(i)), packet...)
			}
			through = onAir(picture)
			picture++
		}
		for _, addr := range to {
			if through {
				_, err := socket.WriteTo(datagram, addr)
				o.check(err)
			}
		}
	}
}

// A showing is what one viewer got.
type showing struct {
	pictures []int
	sources  map[int]string // by picture, where the viewer is told
	cues     []string       // in hexadecimal
}

// over reports whether the viewer has reached a picture, or has run out of time.
func (s *showing) over(ctx context.Context, last int) bool {
	return ctx.Err() != nil || len(s.pictures) > 0 && s.pictures[len(s.pictures)-1] >= last
}
