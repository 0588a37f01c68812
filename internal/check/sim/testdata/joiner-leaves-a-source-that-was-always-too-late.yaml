# The viewer at r3 joins while the cheaper source is 2.85 s late and the link is recovering. The other source is on time.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r3, r0], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], url: true}
      - {name: spare, at: [r2], url: true, jitter: 35ms}
viewers:
  - {at: [r0], join: 294ms}
  - {at: [r3], join: 17.804s}
faults:
  - {do: isolate, relays: [r1], at: 13.678s, for: 472ms}
  - {do: slow, links: [[r0, r1]], at: 16.046s, for: 25.801s, by: 260ms}
  - {do: lag, sources: {name: spare}, at: 16.221s, by: 2.85s}
  - {do: slow, links: [[r0, r1]], at: 16.533s, for: 3.264s, rate: 36.864kbit}
  - {do: stall, sources: {name: spare}, at: 16.936s, for: 191ms, then: jump}
  - {do: reset, links: [[r0, r1]], at: 16.936s}
