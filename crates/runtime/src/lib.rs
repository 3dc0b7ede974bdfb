//! Linux sockets, timers, disk and the recorder around one state machine.
