# After an outage, the link is not filled with groups that are nearly stale.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 4.096kbit
    group: 500ms
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r0], join: 645ms}
faults:
  - {do: cut, links: [[r1, r0]], at: 12.768s, for: 10.407s}
  - {do: slow, sources: {name: spare}, at: 12.768s, for: 15.471s}
  - {do: slow, links: [[r1, r0]], at: 4.292s, rate: 11.715kbit}
