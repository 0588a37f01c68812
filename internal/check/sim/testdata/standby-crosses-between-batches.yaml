# A narrow link is idle between a late source's batches, so the standby is asked.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 2ms}
    - {between: [r5, r1], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r0], batch: 10}
viewers:
  - {at: [r5], join: 1.335s}
faults:
  - {do: lag, sources: {name: spare}, at: 13.519s, for: 3.825s, by: 8.721s}
  - {do: slow, links: [[r5, r1]], at: 7.498s, rate: 42.094kbit}
