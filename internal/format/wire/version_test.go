package wire

import "testing"

func TestAPeerOfVersion7IsSentNoLaterItem(t *testing.T) {
	known, later := Advert{Data: []byte{FirstItemOf8 - 1}}, Advert{Data: []byte{FirstItemOf8}}
	if ForVersion(known, 7) == nil || ForVersion(later, 7) != nil || ForVersion(later, 8) == nil {
		t.Error("only version 8 is to have the later item, and both the earlier")
	}
}

func TestAPeerOfVersion7IsNotToldOfLoss(t *testing.T) {
	lossy := Progress{Report: Report{Lossy: true}}
	if ForVersion(lossy, 7) != (Progress{}) || ForVersion(lossy, 8) != lossy {
		t.Error("only version 8 is to have the flag")
	}
}
