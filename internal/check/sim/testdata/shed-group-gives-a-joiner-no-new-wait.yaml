# Asking again for a shed group does not give a slow route a whole new group to prove itself in.
mesh:
  links:
    - {between: [r2, r0], cost: 2, rtt: 16ms}
    - {between: [r3, r2], cost: 2}
    - {between: [r4, r2], free: true, rtt: 16ms}
    - {between: [r4, r3], cost: 2, rtt: 6ms}
    - {between: [r3, r0], cost: 2, rtt: 18ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 467ms, guessed: true, batch: 2, jitter: 35ms}
viewers:
  - {at: [r0], join: 1.17s}
  - {at: [r3], join: 14.819s}
  - {at: [r4], join: 12.816s}
faults:
  - {do: slow, links: [[r3, r2]], at: 12.492s, rate: 25.6kbit}
  - {do: stall, sources: {name: main, track: video}, at: 12.429s, for: 4.016s, then: jump}
  - {do: slow, links: [[r2, r4]], at: 12.409s, rate: 25.6kbit}
