//go:build !amd64

package kernel

func detectVectorInstructionSets() []instructionSet { return nil }
