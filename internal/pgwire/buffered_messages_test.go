package pgwire

import (
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

func newReadingConnection(input *bytes.Reader) *connection {
	c := &connection{messages: messageReader{input: bufio.NewReaderSize(input, inputBufferBytes)}}
	c.backend = pgproto3.NewBackend(&c.messages, nil)
	c.backend.SetMaxBodyLen(maxStartupMessageBytes)
	return c
}

func generateMessage(random *rand.Rand) pgproto3.FrontendMessage {
	name := []string{"", "a", "name"}[random.IntN(3)]
	switch random.IntN(6) {
	case 0:
		return &pgproto3.Describe{ObjectType: 'P', Name: name}
	case 1:
		return &pgproto3.Execute{Portal: name, MaxRows: random.Uint32N(3)}
	case 2:
		return &pgproto3.Sync{}
	}
	drawCount := func() int { return []int{0, 1, 2, 3, maxBufferedParameterCount + 1}[random.IntN(5)] }
	bind := &pgproto3.Bind{DestinationPortal: name[len(name)/2:], PreparedStatement: name}
	for range drawCount() {
		bind.Parameters = append(bind.Parameters, [][]byte{nil, {}, {0}, []byte("value")}[random.IntN(4)])
	}
	for range drawCount() {
		bind.ParameterFormatCodes = append(bind.ParameterFormatCodes, int16(random.IntN(2)))
	}
	for range drawCount() {
		bind.ResultFormatCodes = append(bind.ResultFormatCodes, int16(random.IntN(2)))
	}
	return bind
}

// describeMessage tells NULL from an empty value, but not a nil list from an empty one.
func describeMessage(message pgproto3.FrontendMessage) string {
	encoded, err := message.Encode(nil)
	return fmt.Sprintf("%T %q %v", message, encoded, err)
}

func TestBufferedMessagesEqualThoseOfPgproto3(t *testing.T) {
	random, input := rand.New(rand.NewPCG(1, 1)), bytes.NewReader(nil)
	c := newReadingConnection(input)
	for range 20_000 {
		encoded, err := generateMessage(random).Encode(nil)
		require.NoError(t, err)
		switch index := random.IntN(len(encoded)); {
		case random.IntN(2) == 0 || index < 4:
		case random.IntN(2) == 0:
			encoded[index] = []byte{0, 1, 3, 0xff}[random.IntN(4)]
		default:
			encoded[3], encoded[4] = byte(index>>8), byte(index)
			encoded = encoded[:index+1]
		}
		input.Reset(encoded)
		c.messages.input.Reset(input)
		expected, expectedErr := pgproto3.NewBackend(bytes.NewReader(encoded), nil).Receive()
		if actual, err := c.receive(); expectedErr != nil {
			require.Error(t, err, "%q", encoded)
			c = newReadingConnection(input)
		} else {
			require.NoError(t, err, "%q", encoded)
			require.Equal(t, describeMessage(expected), describeMessage(actual), "%q", encoded)
		}
	}
}

func TestPipelineOfAWriteAllocatesNoLists(t *testing.T) {
	var encoded []byte
	messages := []pgproto3.FrontendMessage{
		&pgproto3.Bind{ParameterFormatCodes: []int16{1, 1}, Parameters: [][]byte{{1}, {2}}}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{},
	}
	for _, message := range messages {
		encoded, _ = message.Encode(encoded)
	}
	input := bytes.NewReader(nil)
	c := newReadingConnection(input)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		input.Reset(encoded)
		for range messages {
			if _, err := c.receive(); err != nil {
				t.Error(err)
			}
		}
	}))
}
