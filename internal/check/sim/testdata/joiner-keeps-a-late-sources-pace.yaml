# Nothing dies. The viewer joins on a source that is 1 s late, and gets a group every 2 s.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r4, r1]}
    - {between: [r4, r0], rtt: 18ms}
    - {between: [r0, r3]}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r4], join: 13.795s}
faults:
  - {do: slow, links: [[r4, r1]], at: 6.533s, rate: 0.1024kbit}
  - {do: lag, sources: {name: spare}, at: 12.869s, by: 1.493s}
