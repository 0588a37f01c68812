package fmp4

import "bytes"

// BreakUnit ends a picture after which the feed may have lost something. It is a NAL unit of a
// type that H.264 (24) and H.265 (60) both leave to applications, so ffmpeg copies it and its decoders skip it.
const BreakUnit = "\x78\x01hitless: break"

// takeBreak returns the sample with Break in place of its BreakUnits.
func (s Sample) takeBreak() Sample {
	const lengthSize = 4
	for {
		// ffmpeg may leave a zero of the next start code with it.
		rest, found := bytes.CutSuffix(bytes.TrimRight(s.Data, "\x00"), []byte(BreakUnit))
		if !found || len(rest) <= lengthSize {
			return s
		}
		s.Data, s.Break = rest[:len(rest)-lengthSize], true
	}
}
