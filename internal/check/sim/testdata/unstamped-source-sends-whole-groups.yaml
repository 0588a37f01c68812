# Each group comes at once, so only the times between groups give the period.
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 12ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r0], guessed: true, unstamped: true, batch: 10, jitter: 10ms}
viewers:
  - {at: [r0], join: 842ms}
faults:
  - {do: stall, sources: {name: main}, at: 12.582s, for: 6.752s}
