# A source without timestamps falls behind, and its first frame still covers time.
mesh:
  links:
    - {between: [r2, r1], rtt: 8ms}
    - {between: [r4, r2], rtt: 4ms}
    - {between: [r5, r1], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], url: true, unstamped: true, batch: 5}
      - {name: spare, at: [r5], url: true}
viewers:
  - {at: [r4], join: 1.409s}
faults:
  - {do: lag, sources: {name: main}, at: 11.497s, by: 1.628s}
  - {do: renumber, sources: {name: spare}, at: 12.102s, for: 8.713s, offset: 10000000}
