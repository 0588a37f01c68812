about: >
  Library viewers of four tracks, on lines of three times their bitrate, have to move four times.
  The third fault cuts a group off on the line, with little time to fetch it again.
duration: 50s
mesh:
  relays: [in-a, a, b, c, d]
  links: [{between: [a, in-a]}, {between: [b, in-a]}, {between: [c, in-a]}, {between: [d, in-a]}]
channels:
  - {name: tv, tracks: [v,w,x,y], bitrate: 400kbit, sources: [{at: [in-a]}]}
viewers:
  - {name: v, count: 8, at: [a], fallback: [b, c, d], join: 3s..5s, quic: 50%, line: {rate: 5Mbit, rtt: 60ms}}
faults:
  - {do: pause, relays: [a], at: 12s, position: 60%, for: 8s}
  - {do: isolate, relays: [b, c], at: 21s, for: 6s}
  - {do: pause, relays: [a, d], at: 30s, position: 30%, for: 6s}
  - {do: kill, relays: [b, c], at: 39s, position: 80%}
