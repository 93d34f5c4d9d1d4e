# Where does a later launch lose its time on eight machines?

Only separate small machines can say which of the eight ends last and why, and what reusing pages, the batch class and the fill's window gain where first touch and links cost CPU.

With 22 s between runs, so that the host has taken freed memory back, dropping pages behind the ranks took a later launch from 22.8 and 21.6 s to 18.1.
