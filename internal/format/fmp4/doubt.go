package fmp4

import "bytes"

// doubtBox is a box that players skip, and that holds only "hdbt".
const doubtBox = "\x00\x00\x00\x0cskiphdbt"

// WithDoubt ends a frame with its publisher's word that it stands in for lost sound, or that pictures may be lost beside it.
func WithDoubt(frame []byte) []byte { return append(frame, doubtBox...) }

// Doubted reports whether WithDoubt has ended a frame.
func Doubted(frame []byte) bool { return bytes.HasSuffix(frame, []byte(doubtBox)) }
