# The only source stalls after the first frame of a new connection. Its timestamps still tell the time.
mesh:
  links:
    - {between: [r3, r2], cost: 2, rtt: 16ms}
    - {between: [r2, r0], rtt: 16ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r0], skew: 128ms, guessed: true}
viewers:
  - {at: [r3], join: 15.514s}
faults:
  - {do: kill, sources: {name: main}, at: 18.15s, for: 2.009s}
  - {do: stall, sources: {name: main}, at: 22.159s, for: 6.773s}
