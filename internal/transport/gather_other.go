//go:build !linux

package transport

func cork(uintptr, int) {}

func delayAcks(uintptr) {}
