package transmux

import (
	"slices"
	"testing"
)

// From datagrams to cut groups, for 6 s at 6 Mbit/s. bench/ingest has the whole way, from SRT to a viewer.
func BenchmarkFeed(b *testing.B) {
	feed := encode(b, "-f lavfi -i testsrc2=s=640x360:r=25,noise=alls=20:allf=t"+tone+x264+"-qp -1 -b:v 5400k -maxrate 5400k -bufsize 2000k -c:a aac -muxrate 6M"+asTS)
	datagrams := slices.Collect(slices.Chunk(feed, datagram))
	b.SetBytes(int64(len(feed)))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := record(0, fromDatagrams(datagrams)); err != nil {
			b.Fatal(err)
		}
	}
}
