# Why is the root's link not full?

The question for separate small machines: second by second, is the root short of cores, of requests, or of room in a window, and why do ranks get their stack late?
Four cannot say, since one peer takes only about 210 MB/s, so three do not fill the root's link. It takes eight, and one for storage.
Later they were asked whether the changes hold against the starting commit with the best-linked machine as the root, and what a move there could gain.
