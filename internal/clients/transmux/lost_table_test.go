package transmux

import (
	"slices"
	"testing"
)

func TestALostTableDoesNotHideTheLossOfAPicturesEnd(t *testing.T) {
	all, list := unpack(t, encode(t, picture+x264+"-bf 0"+asTS)), tables(entry(0x1b, videoPID, ""))
	parts := [][]unit{slices.Repeat(list, 3), all[:55], list, all[55:58], list, all[58:]}
	feed, table, end := pack(parts...), len(pack(parts[:2]...))/packetSize, len(pack(parts[:4]...))/packetSize
	datagrams := slices.Delete(slices.Delete(inRTP(feed, packetSize), end-1, end), table, table+1)
	mustRecord(t, fromDatagrams(datagrams)).tracks["video"].missing(t, receive(t, feed).tracks["video"])
}
