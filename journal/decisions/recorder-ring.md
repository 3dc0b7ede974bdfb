# The flight recorder's ring

## Problem

The events that matter most are a process's last ones before SIGKILL, and recording may not delay a frame. A restarted
`actuator:surfaces` must also know exactly which frames its record already covers, or P4 sees a frame twice or never.

## Options

These were decided by reasoning; only the chosen one was built.

| Option | Verdict |
|---|---|
| `write` to a file or pipe | a system call on every wake-up, and it blocks on a slow disk or reader |
| a mapped file | writeback write-protects pages, so a store can wait for the disk |
| one memory file for each process | 15,600 descriptors at 1,200 aircraft, copied and closed by every spawn |
| one memory file for each host, of which a process maps its own region | chosen: one descriptor and one mapping in the supervisor |

The supervisor drains the rings five times a second without decoding, and a second thread compresses and writes. With 40
aircraft on a busy 32-core virtual machine, the supervisor took 4.5 to 5.8 µs of CPU for each aircraft-frame.

## The last recorded frame

One store can't publish both the head and the frame. Whichever goes first, a kill between the two makes the next boot
repeat or skip a frame. So the frame is stored first, with the head at which it starts to count and the previous value,
and the store of the head commits both. A dropped event still moves the frame: marking an applied frame as missed would
be a false record, and the gap is only an incomplete one.

## Size

A channel's ring has room for the largest law state, 64 KiB, whatever the law. Sizing it from the initial state would save
memory, but a state that grows would then lose every checkpoint.
