package supervisor

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestChosenSizesLeaveTheDiskToTheJob(t *testing.T) {
	const MiB, GiB = 1 << 20, 1 << 30
	small, large := Room{Free: 512 * MiB, Disk: 512 * MiB, Memory: 64 * GiB}, Room{Free: 900 * GiB, Disk: 900 * GiB, Memory: 64 * GiB}
	inRAM, remote := Room{Free: 32 * GiB, Memory: 64 * GiB}, Room{Free: 900 * GiB, Memory: 64 * GiB, Remote: "Lustre"}
	for _, c := range []struct {
		room         Room
		asked, sizes [2]int64
	}{
		{small, [2]int64{0, 64 * MiB}, [2]int64{256 * MiB, 64 * MiB}},
		{small, [2]int64{0, GiB}, [2]int64{GiB, GiB}},
		{small, [2]int64{GiB, 64 * MiB}, [2]int64{GiB, 64 * MiB}},
		{large, [2]int64{0, 2 * GiB}, [2]int64{450 * GiB, 2 * GiB}},
		{inRAM, [2]int64{0, 64 * MiB}, [2]int64{64 * MiB, 64 * MiB}},
		{remote, [2]int64{0, 64 * MiB}, [2]int64{64 * MiB, 64 * MiB}},
		{remote, [2]int64{GiB, 64 * MiB}, [2]int64{64 * MiB, 64 * MiB}},
		{remote, [2]int64{20 * GiB, 0}, [2]int64{20 * GiB, 20 * GiB}},
		{remote, [2]int64{500 * GiB, 0}, [2]int64{32 * GiB, 32 * GiB}},
		{Room{Memory: GiB}, [2]int64{GiB, 0}, [2]int64{GiB, 128 * MiB}},
	} {
		size, memory := c.room.Sizes(1, c.asked[0], c.asked[1])
		assert.Equal(t, c.sizes, [2]int64{size, memory}, "%+v", c)
		assert.Positive(t, c.room.reserve(size), "%+v", c)
	}
}

func TestOnlyATypeThatIsKnownToBeLocalIsADisk(t *testing.T) {
	room, err := RoomIn("/proc") // like most shared storage, it has no row by its number
	require.NoError(t, err)
	assert.Equal(t, "proc", room.Remote)
	assert.Zero(t, room.Disk)
}
