# Batches are half a second apart, and the first group seems longer than the rest. The source then falls far behind.
mesh:
  links:
    - {between: [r1, r0], rtt: 32ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r0], guessed: true, unstamped: true, batch: 5, jitter: 10ms}
viewers:
  - {at: [r0], join: 5ms}
faults:
  - {do: lag, sources: {name: spare}, at: 11.712s, by: 8.069s}
  - {do: kill, sources: {name: main}, at: 11.712s}
  - {do: stall, sources: {name: spare}, at: 21.391s, for: 660ms}
