# Viewers are sent to a count that began 14 s after the standby's, and the standby
# goes. Another edge, which saw neither restart, has reported the 14 s as a lag.
mesh:
  links:
    - {between: [r1, r0], cost: 100, rtt: 16ms, jitter: 10ms}
    - {between: [r2, r1], free: true, rtt: 2ms, jitter: 10ms}
    - {between: [r3, r2], cost: 100, rtt: 16ms, jitter: 10ms}
    - {between: [r4, r2], cost: 100, rtt: 2ms, jitter: 10ms}
    - {between: [r3, r4, r1], rtt: 6ms, jitter: 10ms}
    - {between: [r0, r3], cost: 5, rtt: 2ms, jitter: 10ms}
channels:
  - path: news/one
    tracks: [video, audio]
    frames: 50
    sources:
      - {name: main, at: [r4], cost: 1, guessed: true, batch: 2}
      - {name: spare, at: [r1], skew: 363ms, guessed: true}
viewers:
  - {at: [r3], join: 824ms}
  - {at: [r1], join: 28.673s, leave: 32.246s}
  - {at: [r2], join: 16.186s}
faults:
  - {do: renumber, sources: {name: spare}, at: 13.716s, for: 23.473s}
  - {do: slow, sources: {name: main}, at: 25.073s, for: 798ms, then: jump}
  - {do: renumber, sources: {name: main}, at: 27.945s, for: 9.452s}
  - {do: slow, sources: {name: main}, at: 27.985s, for: 687ms, then: jump}
  - {do: drop, sources: {name: spare}, at: 29.952s, for: 3.526s}
  - {do: cut-one-way, links: [[r4, r2]], at: 29.952s, for: 385ms}
