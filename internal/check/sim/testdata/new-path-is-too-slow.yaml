# Routing brings back a cheaper path, which is too slow. The old path's word that the group
# is finished shows that, though the source has no timestamps.
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r5, r1], cost: 100, rtt: 8ms}
    - {between: [r0, r3], cost: 100, rtt: 4ms}
    - {between: [r5, r3], rtt: 12ms}
    - {between: [r0, r2], cost: 2, rtt: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true, unstamped: true, jitter: 10ms}
      - {name: spare, at: [r2], cost: 1, guessed: true, unstamped: true, batch: 5, jitter: 10ms}
viewers:
  - {at: [r5], join: 1.856s}
faults:
  - {do: slow, links: [[r1, r5]], at: 13.086s, rate: 10.24kbit}
  - {do: renumber, sources: {name: main}, at: 24.776s}
  - {do: kill, relays: [r1], at: 25.452s, for: 3.969s}
  - {do: starve, relays: [r1], at: 27.23s, for: 3.003s, speed: 13%}
