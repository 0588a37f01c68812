# The link heals, but the first whole group is due just after the last chance. The signal does not wait until then.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r1], free: true, rtt: 6ms}
    - {between: [r6, r1], free: true, rtt: 14ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r2], skew: 156ms, guessed: true}
viewers:
  - {at: [r6], join: 14.2s}
faults:
  - {do: stall, sources: {name: main}, at: 12.124s}
  - {do: slow, links: [[r1, r6]], at: 10.769s, for: 8.217s, rate: 2.56kbit}
