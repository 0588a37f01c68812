package rtmp

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
)

// The markers of AMF0, in which commands are written.
const (
	amfNumber     = 0
	amfBool       = 1
	amfString     = 2
	amfObject     = 3
	amfNull       = 5
	amfUndefined  = 6
	amfMap        = 8
	amfEnd        = 9
	amfArray      = 10
	amfDate       = 11
	amfLongString = 12
)

const maxNesting = 8

type object map[string]any

// readValues returns the values of a command, as far as they can be read.
// Numbers, strings and objects are kept, and the rest are nil.
func readValues(body []byte) (values []any) {
	for c := (&cursor{rest: body}); len(c.rest) > 0; {
		values = append(values, readValue(c, 0))
	}
	return values
}

func readValue(c *cursor, depth int) any {
	switch marker := c.number(1); {
	case marker == amfNull, marker == amfUndefined:
	case marker == amfNumber:
		if b := c.bytes(8); b != nil {
			return math.Float64frombits(binary.BigEndian.Uint64(b))
		}
	case marker == amfBool:
		c.bytes(1)
	case marker == amfDate:
		c.bytes(10)
	case marker == amfString:
		return string(c.counted(2))
	case marker == amfLongString:
		return string(c.counted(4))
	case marker == amfArray && depth < maxNesting:
		for n := c.number(4); n > 0 && !c.short; n-- {
			readValue(c, depth+1)
		}
	case (marker == amfObject || marker == amfMap) && depth < maxNesting:
		if marker == amfMap {
			c.bytes(4) // a count, which senders get wrong
		}
		o := object{}
		for key := c.counted(2); len(key) > 0; key = c.counted(2) {
			o[string(key)] = readValue(c, depth+1)
		}
		c.bytes(1)
		return o
	default:
		c.bytes(-1)
	}
	return nil
}

func appendValues(b []byte, values ...any) []byte {
	for _, value := range values {
		switch v := value.(type) {
		case float64:
			b = binary.BigEndian.AppendUint64(append(b, amfNumber), math.Float64bits(v))
		case string:
			b = appendText(append(b, amfString), v)
		case object:
			b = append(b, amfObject)
			for _, key := range slices.Sorted(maps.Keys(v)) {
				b = appendValues(appendText(b, key), v[key])
			}
			b = append(b, 0, 0, amfEnd)
		default:
			b = append(b, amfNull)
		}
	}
	return b
}

func appendText(b []byte, s string) []byte {
	s = s[:min(len(s), math.MaxUint16)]
	return append(binary.BigEndian.AppendUint16(b, uint16(len(s))), s...)
}
