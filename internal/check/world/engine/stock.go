//go:build !world

// Command engine runs one world. Only world.Build can build it.
package main

import "log"

func main() { log.Fatal("this program needs the runtime that world.Build gives it; run ./bench/world") }
