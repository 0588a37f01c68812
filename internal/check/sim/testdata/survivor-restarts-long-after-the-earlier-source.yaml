# The standby restarts when its earlier partner has been dead for over 20 s. Its ingress is told no lag for that life, so it must not say that there is none.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r3, r1], rtt: 2ms}
    - {between: [r5, r1], rtt: 6ms}
    - {between: [r6, r1], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r0], skew: 400ms}
viewers:
  - {at: [r5], join: 2.154s}
  - {at: [r6], join: 38s}
faults:
  - {do: kill, sources: {name: main}, at: 10s, for: 40s}
  - {do: kill, sources: {name: spare}, at: 20s, for: 12s}
